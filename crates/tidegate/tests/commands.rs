//! The standard commands, run as processes.

#[path = "commands/applying.rs"]
mod applying;
#[path = "commands/backing_up.rs"]
mod backing_up;
#[path = "commands/buttons.rs"]
mod buttons;
#[path = "commands/calling.rs"]
mod calling;
#[path = "commands/crashing.rs"]
mod crashing;
#[path = "commands/deploying.rs"]
mod deploying;
#[path = "commands/editing_rules.rs"]
mod editing_rules;
#[path = "commands/failing.rs"]
mod failing;
#[path = "commands/going_back.rs"]
mod going_back;
#[path = "commands/growing.rs"]
mod growing;
#[path = "commands/guarding.rs"]
mod guarding;
#[path = "commands/keeping.rs"]
mod keeping;
#[path = "commands/looking_back.rs"]
mod looking_back;
#[path = "commands/neighbouring.rs"]
mod neighbouring;
#[path = "commands/old_layouts.rs"]
mod old_layouts;
#[path = "commands/outlasting.rs"]
mod outlasting;
#[path = "api/ports.rs"]
mod ports;
#[path = "commands/proposing.rs"]
mod proposing;
#[path = "commands/publishing.rs"]
mod publishing;
#[path = "commands/reaching.rs"]
mod reaching;
#[path = "commands/relaying.rs"]
mod relaying;
#[path = "api/releases.rs"]
mod releases;
#[path = "commands/releasing.rs"]
mod releasing;
#[path = "commands/reloading.rs"]
mod reloading;
#[path = "commands/restoring.rs"]
mod restoring;
#[path = "commands/retiring.rs"]
mod retiring;
#[path = "api/scratch.rs"]
mod scratch;
#[path = "commands/seeing.rs"]
mod seeing;
#[path = "api/terminal.rs"]
mod terminal;
#[path = "commands/upgrading.rs"]
mod upgrading;
#[path = "commands/vacating.rs"]
mod vacating;

use std::{
    env, fs,
    io::{BufRead, BufReader, PipeReader, PipeWriter, pipe},
    net::UdpSocket,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::PathBuf,
    process::{Child, ChildStdout, Command, ExitCode, Stdio},
    sync::LazyLock,
    thread,
    time::Instant,
};

use applying::*;
use backing_up::*;
use buttons::*;
use calling::*;
use crashing::*;
use deploying::*;
use editing_rules::*;
use failing::*;
use going_back::*;
use growing::*;
use guarding::*;
use keeping::*;
use libtest_mimic::{Arguments, Trial};
use looking_back::*;
use neighbouring::*;
use old_layouts::*;
use outlasting::*;
use proposing::*;
use publishing::*;
use reaching::*;
use relaying::*;
use releasing::*;
use reloading::*;
use restoring::*;
use retiring::*;
use rustix::process::{Pid, Signal, kill_process};
use seeing::*;
use terminal::{Crane, Note, Notes, Query, lift, locked};
use tidegate::{Client, prelude::*};
use upgrading::*;
use vacating::*;

const AS_BINARY: &str = "TIDEGATE_TEST_AS_BINARY";

fn main() -> ExitCode {
    if let Ok(name) = env::var(AS_BINARY) {
        if let Some(status) = crashing::gateway(&name) {
            return status;
        }
        let usual = || terminal::app().version("7.1").starter(terminal::ENTRIES, terminal::RULES);
        return tidegate::main(
            guarding::app(&name)
                .or_else(|| calling::app(&name))
                .or_else(|| growing::app(&name))
                .or_else(|| looking_back::app(&name))
                .or_else(|| publishing::app(&name))
                .or_else(|| releases::release(&name))
                .unwrap_or_else(usual),
        );
    }
    macro_rules! trials {
        ($($test:ident),* $(,)?) => {
            vec![$(Trial::test(stringify!($test), || Ok($test(&Site::new())))),*]
        };
    }
    let trials = trials![
        init_makes_private_keys_and_replaces_nothing,
        mistakes_are_shown_with_their_line,
        state_outlives_up_and_no_node_does,
        up_fails_cleanly_when_a_port_is_taken,
        a_terminated_node_exits_well_and_its_actors_carry_on,
        a_stop_at_another_priority_is_told_which_it_needs,
        keys_are_revoked_and_rotated_while_running,
        a_stop_button_cannot_resume_unless_its_key_says_so,
        a_stop_button_cannot_send_a_resume_that_was_declared_after_its_key,
        a_key_that_names_no_kind_cannot_undo_a_stop_and_a_button_cannot_move_a_machine,
        a_new_key_can_send_the_stop_that_it_is_meant_for,
        a_secret_is_not_retired_while_a_running_client_has_a_key_of_it,
        the_live_page_is_only_at_an_address_that_its_key_gives,
        a_panic_cannot_forge_a_line_of_the_log,
        a_revocation_that_a_node_cannot_read_is_a_trouble_until_it_can,
        the_time_to_encode_a_message_counts_against_its_deadline,
        a_stop_that_is_late_before_it_leaves_still_trips,
        send_prints_every_reply_that_counts_as_delivered,
        replies_to_a_binding_that_cannot_read_them_are_missed,
        a_message_without_fields_is_any_object_or_null,
        an_answer_does_not_pass_for_a_brake,
        a_panic_on_another_thread_than_the_attachments_costs_a_resume,
        no_exit_status_is_a_leave,
        neither_a_disconnect_nor_a_new_attachment_is_a_leave,
        a_drop_is_a_crash_that_no_leave_undoes,
        a_gateway_that_leaves_costs_no_resume_whatever_follows,
        watch_fails_as_soon_as_its_reader_has_gone,
        so_it_does_while_it_waits_to_attach,
        a_cursor_passes_no_line_that_its_reader_has_not_read,
        an_archive_that_an_editor_or_a_power_cut_has_left_keeps_every_event,
        watch_calls_no_stop_braked_that_it_could_not_print,
        nor_one_that_lies_unread,
        watch_prints_a_command_while_the_last_is_unread,
        watch_is_hung_while_any_line_stays_unread,
        watch_leaves_after_its_count_and_at_a_signal,
        watch_does_not_leave_while_its_reader_is_behind,
        json_may_take_the_whole_limit_and_no_more,
        a_rotated_history_goes_on_in_the_new_file,
        a_follower_outlasts_an_outage_that_it_cannot_tell_of,
        a_command_fails_if_its_output_is_lost,
        a_node_that_has_failed_exits_though_nobody_reads_its_log,
        an_older_key_file_undoes_no_revocation,
        an_older_key_file_undoes_no_rotation,
        a_binary_that_cannot_read_the_rules_issues_no_default_safety_key,
        a_key_keeps_to_its_endpoint_when_endpoints_are_numbered_anew,
        a_key_may_name_a_type_that_the_cluster_file_does_not_list,
        a_cluster_file_that_is_slow_to_read_holds_up_no_signal,
        a_rules_file_with_only_a_byte_order_mark_is_empty,
        git_leaves_the_keys_out,
        check_refuses_addresses_on_which_no_node_can_listen,
        status_and_readiness_name_the_replica_that_is_missing,
        explain_names_the_rule_and_keeps_text_as_text,
        explain_names_kinds_that_its_program_does_not_list,
        send_tells_an_actor_that_it_has_taken_the_answer,
        the_first_failed_stop_shows_in_status_and_metrics,
        metrics_and_the_live_page_count_what_was_sent,
        a_node_is_added_while_running_and_shards_move_on_command,
        a_node_is_added_with_no_restart_of_any_node_or_client,
        a_shard_goes_on_without_a_lost_node_only_when_told_what_that_risks,
        nodes_that_start_before_their_volumes_wait_and_overrule_nothing,
        two_nodes_that_start_before_their_volumes_need_no_order_once_they_have_them,
        two_empty_directories_wait_for_their_data_or_for_an_operator,
        a_drain_sees_the_shards_that_another_zone_has_moved_to_the_node,
        a_gateway_that_missed_the_replacement_of_all_nodes_reads_its_file_again,
        a_gateway_that_missed_the_replacement_of_its_zone_asks_another,
        a_stop_from_the_command_line_does_not_wait_for_a_dead_node,
        a_stop_is_dated_before_its_layout_and_key_are_loaded,
        the_page_on_backups_runs_as_written,
        a_restore_holds_machines_and_tells_readers_once,
        a_restore_under_a_new_key_keeps_the_layout_and_the_parkings_of_the_old,
        a_restore_unparks_no_machine_while_any_node_has_its_note,
        a_backup_replaces_no_file_and_writes_to_none_that_it_finds,
        a_backup_keeps_out_the_secrets_that_were_rotated_out_before_it,
        copied_directories_are_in_doubt_until_an_order_and_a_restore_is_not,
        a_restore_changes_nothing_if_a_part_of_the_data_is_elsewhere,
        a_trial_with_too_few_nodes_to_vote_has_none_of_its_originals_addresses,
        a_backup_is_restored_at_addresses_that_its_cluster_has_left,
        a_node_that_returns_late_undoes_no_change_since_the_restore,
        a_spare_from_a_trial_takes_the_layout_of_the_cluster_that_it_joins,
        a_trial_on_retired_hosts_stops_no_node_in_service,
        a_node_that_the_restored_layout_lacks_stops_too,
        a_client_that_runs_through_two_restores_gets_the_answers_of_each,
        many_repeats_get_their_answers_although_nobody_polls_them_until_their_deadlines,
        a_node_that_ran_through_a_restore_stops_and_empty_disks_catch_up,
        one_of_a_pair_that_is_left_out_undoes_no_restore_though_the_third_starts_late,
        one_node_that_is_restored_alone_undoes_nothing,
        a_zone_that_is_left_out_stops_and_keeps_its_data,
        a_disk_of_an_earlier_restore_has_no_say_after_an_older_backup_is_restored,
        a_damaged_foreign_or_too_new_backup_changes_nothing,
        a_restore_that_was_interrupted_bars_starts_and_loses_no_old_data,
        a_second_try_says_where_the_first_put_the_old_data,
        a_backup_is_restored_on_other_machines_while_its_cluster_goes_on,
        a_repeat_of_a_question_gets_the_first_answer_after_a_restart_of_everything,
        records_outlast_a_busier_topic_a_wiped_disk_damaged_files_and_a_restore,
        a_file_that_no_disk_has_keeps_status_failing_until_it_is_given_up,
        a_reader_begins_and_ends_at_places_and_not_at_times,
        a_restore_keeps_moved_seats_and_the_newer_layout_and_revives_no_key,
        a_backup_is_restored_after_a_node_and_actors_were_added,
        a_backup_is_restored_after_one_of_its_nodes_was_retired,
        a_backup_that_lacks_a_shard_leaves_the_last_one_as_it_was,
        a_new_button_does_not_wait_for_a_zone_that_its_stop_does_not_touch,
        one_command_brakes_every_machine_even_in_a_zone_that_is_down,
        a_stop_that_waited_for_its_nodes_runs_and_is_reported_late,
        stops_inspect_status_and_the_page_agree_on_who_is_left,
        go_on_without_takes_each_node_whose_history_status_doubts,
        a_node_is_added_from_a_seed_and_another_retired_while_a_gateway_stays_attached,
        a_stopped_node_gets_a_new_address_and_running_processes_follow,
        a_file_that_cannot_be_applied_says_why_and_changes_nothing,
        machines_and_a_zone_are_added_while_clients_and_gateways_run,
        a_node_starts_although_it_was_killed_before_it_had_saved_all_of_an_addition,
        parked_machines_move_and_retire_and_so_does_their_zone,
        a_parked_machine_raises_no_alert_and_is_listed,
        parking_a_parked_machine_is_recorded,
        watch_waits_for_its_cluster_and_send_takes_an_address,
        a_client_with_seeds_follows_an_addition_at_a_full_stop,
        a_full_stop_moves_and_retires_only_parked_machines,
        a_full_stop_waits_for_no_added_machine_that_has_retired_by_itself,
        a_late_host_is_restored_although_it_has_kept_actors_that_the_restored_cluster_has_replaced,
        restored_nodes_from_both_sides_of_a_full_stop_come_together_with_no_further_restart,
        a_restore_keeps_the_rules_that_the_survivor_of_an_accepted_loss_had_missed,
        the_first_shard_of_a_zone_leaves_a_node_that_was_drained_before_it,
        a_shard_that_a_full_stop_appends_starts_although_one_node_has_lost_its_register,
        additions_outlast_old_files_and_the_restore_of_an_earlier_backup,
        a_full_stop_holds_every_node_until_it_restarts_with_any_files_or_none,
        a_node_that_has_lost_a_full_stops_version_fetches_it_before_it_starts,
        no_full_stop_is_agreed_or_advised_after_which_no_node_would_start,
        the_nodes_that_are_left_retire_a_lost_majority_only_on_an_operators_word,
        nodes_that_all_start_at_new_addresses_serve_and_apply_records_those,
        a_revocation_says_which_nodes_lack_it_and_outlasts_an_empty_disk,
        commands_that_are_killed_or_race_leave_one_layout,
        the_page_on_failures_runs_as_written,
        the_command_that_status_prints_ends_a_halt_with_one_spare,
        the_command_that_status_prints_ends_the_halt_of_a_pair,
        failure_domains_are_kept_by_a_move_and_shown_by_check_and_status,
        status_fails_after_a_racks_return_until_its_shards_have_moved_back,
        rules_are_applied_with_no_restart_and_outlast_one,
        a_revocation_that_gets_no_vote_holds_and_does_not_say_otherwise,
        a_node_that_missed_both_steps_of_the_rules_catches_up,
        rules_whose_command_was_killed_can_be_finished_or_withdrawn,
        former_members_with_old_files_and_old_or_empty_disks_do_not_run_their_shard_again,
        a_node_that_can_keep_no_copy_of_the_layout_is_troubled_and_refuses_a_change,
        a_cluster_takes_no_layout_from_another_whose_key_is_in_the_same_directory,
        a_node_with_an_mtu_of_its_own_keeps_a_revocation_through_the_loss_of_its_data,
        a_key_in_a_directory_that_cannot_be_written_hinders_no_change,
        a_node_that_waits_for_its_seeds_starts_with_the_newest_key_file,
        what_apply_has_replaced_does_not_come_back_with_an_edit_of_something_else,
        files_that_were_in_force_bring_back_replaced_rules_only_by_apply,
        nodes_that_restart_without_a_rule_deliver_nothing_that_it_forbids,
        apply_undoes_nothing_that_came_from_another_directory_until_that_is_seen,
        an_edit_of_old_files_changes_nothing_that_was_applied,
        every_file_that_was_in_force_or_is_put_back_starts_a_node,
        older_files_undo_nothing_that_was_applied_before_the_upgrade,
        an_upgrade_after_going_back_is_refused_until_layouts_is_deleted,
        files_that_are_deleted_from_layouts_come_back_and_no_reserve_with_them,
        layouts_that_fail_under_a_running_node_are_a_trouble_until_they_are_mended,
        layouts_follow_no_key_into_memory_and_are_a_trouble_there,
        layouts_that_are_given_a_new_place_bring_their_files_along,
        a_zone_that_differs_from_another_only_in_case_is_refused,
        a_node_that_has_only_restarted_votes_though_another_is_dead,
        status_says_what_became_of_an_edit_of_the_actors_and_a_restart,
        check_and_layout_know_what_a_restored_node_knows,
        a_rule_that_is_put_back_in_every_file_is_a_trouble_until_it_is_applied,
        apply_fails_while_a_silent_zone_may_serve_under_the_old_rules,
        apply_refuses_rules_whose_second_step_could_not_be_agreed,
        a_dry_run_says_that_a_new_trip_can_stop_a_dynamic_set,
        a_key_that_one_node_has_shut_out_works_through_no_other,
        one_nodes_edit_reaches_no_client_command_or_node_that_starts_from_it,
        a_client_takes_no_layout_from_nodes_that_have_not_agreed_on_it,
        a_node_that_only_one_other_has_been_told_of_gets_no_seat_and_reaches_no_client,
        a_retired_node_that_returns_with_an_old_or_empty_disk_is_told_the_newest_layout,
        a_starting_node_leaves_time_for_that_before_it_begins_a_shard_or_lets_a_key_read,
        wiped_nodes_on_loopback_start_no_second_cluster_beside_one_that_is_down,
        the_drain_of_an_apply_that_falls_silent_ends_and_is_made_again_before_its_vote,
        up_leaves_a_retired_node_out,
        a_backup_from_before_two_nodes_were_retired_goes_on_without_both,
        actors_that_are_appended_on_a_retired_node_start_without_it,
        actors_that_are_appended_on_three_retired_nodes_start_though_a_node_restarts,
        actors_that_are_appended_on_a_drained_node_leave_it,
        a_zone_that_is_not_on_record_cannot_lose_a_node_that_holds_a_shard,
        no_node_that_holds_a_shard_changes_its_zone,
        a_name_that_leads_to_another_nodes_address_is_no_mistake_in_the_file,
        inspect_shows_all_that_a_shard_has_of_an_actor,
        reading_needs_the_right_and_bad_input_changes_nothing,
        a_stop_a_withheld_lift_and_a_resume_are_told_after_a_rolling_restart,
        a_follower_that_is_killed_three_times_has_every_event_once_and_in_order,
        a_service_manager_hears_of_readiness_only_once_the_node_can_serve,
        nodes_go_by_host_names_and_clients_by_a_few_addresses,
        release_fails_while_a_shard_that_may_be_in_doubt_is_silent,
        a_replaced_rules_file_need_not_fit_the_next_release,
        rules_are_replaced_while_running,
        a_separation_that_is_split_keeps_its_waits,
        a_node_that_missed_a_shared_rules_removal_and_return_starts_from_seeds_or_files,
        an_outsider_frees_no_place_in_an_interlock_that_was_narrowed,
        a_program_is_upgraded_under_load_while_nodes_are_killed,
        a_refused_start_changes_no_file,
        the_program_that_took_a_backup_restores_it_though_it_rejects_a_state,
        check_refuses_files_that_the_data_here_contradicts,
        a_reload_that_cannot_take_an_edit_is_a_trouble_until_it_is_undone,
        status_names_the_rules_for_which_a_node_is_refused,
        a_flipped_bit_in_a_record_is_called_damage,
        a_shared_rule_does_not_forget_when_actors_are_added,
    ];
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}

/// A directory in which `init` has run.
struct Site {
    directory: tempfile::TempDir,
    /// Which of its programs this binary is there.
    program: &'static str,
    port: u16,
    _ports: tidegate_node::FileLock,
}

impl Site {
    fn new() -> Self {
        Self::of("terminal")
    }

    fn of(program: &'static str) -> Self {
        let (port, _ports) = ports::reserve(12);
        let site = Self { directory: scratch::directory(), program, port, _ports };
        site.run(&format!("init --port {port}")).unwrap();
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env::current_exe().unwrap());
        command.env(AS_BINARY, self.program).current_dir(&self.directory).args(line.split(' '));
        command
    }

    /// Standard output on success; else standard error, on one line.
    fn run(&self, line: &str) -> Result<String, String> {
        let output = self.command(line).output().unwrap();
        let (out, errors) =
            (String::from_utf8(output.stdout).unwrap(), String::from_utf8(output.stderr).unwrap());
        let words = errors.split_whitespace().filter(|word| *word != "│");
        if output.status.success() { Ok(out) } else { Err(words.collect::<Vec<_>>().join(" ")) }
    }

    #[track_caller]
    fn fails(&self, line: &str, saying: &str) {
        let error = self.run(line).unwrap_err();
        assert!(error.contains(saying), "{error}");
    }

    fn spawn(&self, line: &str) -> Running {
        let mut command = self.command(line);
        if line.starts_with("node ") {
            // The kernel wakes every paused process of a group whose shell ends. So a node gets a group of its own,
            // and a pipe that ends it with this process.
            static LIFELINE: LazyLock<(PipeReader, PipeWriter)> = LazyLock::new(|| pipe().unwrap());
            command.process_group(0).arg("--until-stdin-closes").stdin(LIFELINE.0.try_clone().unwrap());
        }
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut output = child.stdout.take().unwrap();
        if line.starts_with("watch ") {
            // A gateway whose lines lie unread is hung, so they are read at once, and kept in a further pipe.
            let (kept, mut keeper) = pipe().unwrap();
            let mut printed = std::mem::replace(&mut output, std::os::fd::OwnedFd::from(kept).into());
            std::thread::spawn(move || {
                let lines = BufReader::new(&mut printed).lines().map_while(Result::ok);
                lines
                    .map(|line| line + "\n")
                    .try_for_each(|line| std::io::Write::write_all(&mut keeper, line.as_bytes()))
            });
        }
        Running { output: BufReader::new(output), child }
    }

    fn up(&self) -> Running {
        let mut up = self.spawn("up");
        up.says("All 3 nodes are ready");
        up
    }

    fn node(&self, number: usize) -> Running {
        self.spawn(&format!("node node-{number} --log error"))
    }

    fn append_fourth_node(&self) {
        let file = fs::read_to_string(self.path("cluster.toml")).unwrap();
        let entry = format!("[[node]]\nname = \"node-3\"\naddress = \"127.0.0.1:{}\"", self.port + 9);
        fs::write(self.path("cluster.toml"), format!("{file}\n{entry}\n")).unwrap();
    }

    fn nodes(&self) -> [Running; 3] {
        let mut nodes = [0, 1, 2].map(|n| self.node(n));
        nodes.iter_mut().for_each(|node| node.says("is ready"));
        nodes
    }

    fn client(&self, key: &str) -> Result<Client, tidegate::Error> {
        Client::open(self.path("cluster.toml"), self.path(&format!("keys/{key}.key")))
    }

    fn ports_are_free(&self) -> bool {
        (self.port..self.port + 9).all(|port| UdpSocket::bind(("127.0.0.1", port)).is_ok())
    }
}

struct Running {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Running {
    fn says(&mut self, text: &str) {
        assert!(
            (&mut self.output).lines().any(|line| line.unwrap().contains(text)),
            "it never said {text:?}"
        );
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Returns once every thread has stopped.
    fn pause(&self) {
        self.signal(Signal::STOP);
        let is_stopped = |task: fs::DirEntry| {
            fs::read_to_string(task.path().join("stat")).is_ok_and(|it| it.contains(") T "))
        };
        eventually(|| {
            fs::read_dir(format!("/proc/{}/task", self.child.id())).unwrap().flatten().all(is_stopped)
        });
    }

    fn ends_well_on(&mut self, signal: Signal) {
        self.signal(signal);
        assert!(self.child.wait().unwrap().success());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

#[track_caller]
fn eventually(mut holds: impl FnMut() -> bool) {
    let limit = Instant::now() + secs(30);
    while !holds() {
        assert!(Instant::now() < limit, "it never came to hold");
        thread::sleep(millis(20));
    }
}

/// Sends a note to `crane/0`, whose home is `node-0`, and returns all that it has.
#[track_caller]
fn note(client: &Client, note: u32) -> Vec<u32> {
    note_on(Terms::normal(secs(20)), client, note)
}

#[track_caller]
fn note_on(terms: Terms, client: &Client, note: u32) -> Vec<u32> {
    let crane = client.directory().nth::<Crane>(0).unwrap();
    let report = client.send(crane, &Note(note), terms).unwrap().blocking_outcome();
    assert!(report.is_delivered(), "{report:?}");
    client.blocking_ask::<Notes, _, _>(crane, &Query, terms).unwrap().0
}

fn init_makes_private_keys_and_replaces_nothing(site: &Site) {
    let key = fs::read(site.path("keys/cluster.key")).unwrap();
    for name in ["keys", "keys/cluster.key", "keys/operator.key"] {
        assert_eq!(fs::metadata(site.path(name)).unwrap().permissions().mode() & 0o077, 0);
    }
    let said = site.run("check").unwrap();
    assert!(said.contains("twistlock") && said.contains("has no spare node"), "{said}");
    fs::remove_file(site.path("cluster.toml")).unwrap();
    site.fails("init", "already exists");
    assert_eq!(fs::read(site.path("keys/cluster.key")).unwrap(), key);
    site.fails("check", "make one with `init`");
}

fn mistakes_are_shown_with_their_line(site: &Site) {
    site.fails("node node-9", "no node named");
    site.fails("key issue tool", "would allow nothing");
    site.fails("key issue tool --target cranes", "\"cranes\"");
    site.fails("key issue cluster --any-target", "already exists");
    site.fails("key rotate retire", "key rotate add");
    fs::write(site.path("rules.toml"), terminal::RULES.replace("\"lift\"", "\"lfit\"")).unwrap();
    site.fails("check", "rules.toml, line 6");
    site.fails("up", "rules.toml, line 6");
}

fn state_outlives_up_and_no_node_does(site: &Site) {
    let mut up = site.up();
    assert_eq!(note(&site.client("operator").unwrap(), 1), [1]);
    up.ends_well_on(Signal::INT);
    assert!(site.ports_are_free());

    let up = site.up();
    assert_eq!(note(&site.client("operator").unwrap(), 2), [1, 2]);
    up.signal(Signal::KILL);
    eventually(|| site.ports_are_free());
}

fn up_fails_cleanly_when_a_port_is_taken(site: &Site) {
    let squatter = UdpSocket::bind(("127.0.0.1", site.port + 4)).unwrap();
    site.fails("up", "node-1 could not start");
    drop(squatter);
    eventually(|| site.ports_are_free());
}

fn a_terminated_node_exits_well_and_its_actors_carry_on(site: &Site) {
    let mut nodes = site.nodes();
    let client = site.client("operator").unwrap();
    note(&client, 1);
    nodes[0].ends_well_on(Signal::TERM);
    assert_eq!(note(&client, 2), [1, 2]);
}

fn a_stop_at_another_priority_is_told_which_it_needs(site: &Site) {
    let _nodes = site.nodes();
    site.fails("send crane/0 stop --within 20s", "needs `--priority safety`");
}

fn keys_are_revoked_and_rotated_while_running(site: &Site) {
    let nodes = site.nodes();
    let apply = |line: &str| {
        site.run(line).unwrap();
        nodes.iter().for_each(|node| node.signal(Signal::HUP));
    };
    site.run("key issue tool --target crane").unwrap();
    note(&site.client("tool").unwrap(), 1);
    apply("key revoke tool");
    eventually(|| site.client("tool").is_err());

    apply("key rotate add");
    site.fails("key rotate retire", "key rotate switch");
    apply("key rotate switch");
    note(&site.client("operator").unwrap(), 2);
    site.run("key issue fresh --target quay").unwrap();
    apply("key rotate retire");
    eventually(|| site.client("operator").is_err());
    assert_eq!(note(&site.client("fresh").unwrap(), 3), [1, 2, 3]);
}

fn rules_are_replaced_while_running(site: &Site) {
    // The new rule takes a confirmation to any crane, and the old one only that to the lifting crane.
    let old = terminal::RULES.replace("150ms", "1h");
    fs::write(site.path("rules.toml"), &old).unwrap();
    fs::write(site.path("new.toml"), format!("{old}shared = true\n")).unwrap();
    let mut nodes = site.nodes();
    let client = site.client("operator").unwrap();
    let [near, far] = [0, 1].map(|n| client.directory().nth::<Crane>(n).unwrap());
    let lifts = |container: &str, confirmed_to, patience| {
        let confirmation = client.send(confirmed_to, &locked(container), Terms::normal(secs(20))).unwrap();
        assert!(confirmation.blocking_outcome().is_delivered());
        client
            .send(near, &lift(container), Terms::normal(patience))
            .unwrap()
            .blocking_outcome()
            .is_delivered()
    };
    let cluster = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let steps =
        [("rules = \"rules.toml\"\nnext_rules = \"new.toml\"", true), ("rules = \"new.toml\"", false)];
    for (lines, old_holds) in steps {
        fs::write(site.path("cluster.toml"), cluster.replace("rules = \"rules.toml\"", lines)).unwrap();
        site.run("apply").unwrap();
        for (n, node) in nodes.iter_mut().enumerate() {
            node.ends_well_on(Signal::TERM);
            assert!(!old_holds || !lifts(&format!("early-{n}"), far, millis(200)));
            *node = site.spawn(&format!("node node-{n} --log error"));
            node.says("is ready");
        }
        assert!(lifts(lines, near, secs(20)));
    }
    assert!(lifts("late", far, secs(20)));
    let unconfirmed = client.send(near, &lift("never"), Terms::normal(millis(200))).unwrap();
    assert!(!unconfirmed.blocking_outcome().is_delivered());
}

fn a_shared_rule_does_not_forget_when_actors_are_added(site: &Site) {
    // With no time limit, since a permit that has one is stale after every node has been down.
    let rules = format!("{}shared = true\n", terminal::RULES.replace("within = \"150ms\"", ""));
    fs::write(site.path("rules.toml"), &rules).unwrap();
    let (nodes, client, terms) = (site.nodes(), site.client("operator").unwrap(), Terms::normal(secs(20)));
    let cranes: Vec<_> = client.directory().all::<Crane>().collect();
    let names: Vec<_> = (0..cranes.len()).map(|n| format!("crane/{n}")).collect();
    assert!(client.send(cranes[1], &locked("A"), terms).unwrap().blocking_outcome().is_delivered());
    drop(client);

    let cluster = fs::read_to_string(site.path("cluster.toml")).unwrap();
    let more = "\n[[actors]]\ntype = 'crane'\ncount = 5\nequipment = true\n";
    fs::write(site.path("cluster.toml"), cluster + more).unwrap();
    site.run("layout --rules").unwrap();
    site.fails("apply --full-stop", "would forget");
    fs::write(site.path("rules.toml"), format!("{rules}kept_by = {names:?}\n")).unwrap();
    site.fails("apply --full-stop", "would not start stopped");
    let grown = fs::read_to_string(site.path("cluster.toml")).unwrap();
    fs::write(site.path("cluster.toml"), grown.strip_suffix(more).unwrap()).unwrap();
    site.run("apply").unwrap();
    fs::write(site.path("cluster.toml"), &grown).unwrap();
    site.run("apply").unwrap();
    fs::write(site.path("cluster.toml"), grown + "[settings]\ntick = '5ms'\n").unwrap();
    stop_with_change(site, nodes);
    let (_nodes, client) = (site.nodes(), site.client("operator").unwrap());
    assert!(client.send(cranes[0], &lift("A"), terms).unwrap().blocking_outcome().is_delivered());
}

fn a_node_is_added_while_running_and_shards_move_on_command(site: &Site) {
    let mut nodes = site.nodes();
    site.fails("drain node-0", "no running node can take node-0's place");
    let old_client = site.client("operator").unwrap();
    site.append_fourth_node();
    site.run("apply").unwrap();
    for (number, node) in nodes.iter_mut().enumerate() {
        node.ends_well_on(Signal::TERM);
        note(&old_client, number as u32);
        *node = site.node(number);
        node.says("is ready");
    }
    site.fails("move crane/0 --to node-3", "node-3 does not answer");
    let mut added = site.node(3);
    added.says("is ready");
    site.run("key issue tool --target crane").unwrap();
    site.fails("drain node-0 --key keys/tool.key", "not an operator's key");

    let moved = site.run("move crane/0 --to node-3").unwrap();
    assert!(moved.contains("(crane/0) is on node-3, node-1, node-2, led by node-3"), "{moved}");
    site.run("drain node-1").unwrap();
    site.fails("move crane/0 --to node-1", "node-1 is drained");
    site.run("undrain node-1").unwrap();
    nodes[2].signal(Signal::KILL);
    site.run("replace node-2 --with node-3").unwrap();
    nodes[0].signal(Signal::KILL);
    assert_eq!(note(&site.client("operator").unwrap(), 3), [0, 1, 2, 3]);
}

fn a_node_is_added_with_no_restart_of_any_node_or_client(site: &Site) {
    let nodes = site.nodes();
    let old_client = site.client("operator").unwrap();
    // Its own shard stays where it is, and has a replica on every node that it knows of.
    let gateway = site.client("operator").unwrap();
    let hoist = gateway.attach(gateway.directory().endpoint("hoist/1").unwrap());
    hoist.blocking_attached().unwrap();
    let crane = gateway.directory().nth::<Crane>(1).unwrap();
    assert!(
        gateway.send(crane, &Note(0), Terms::normal(secs(10))).unwrap().blocking_settled().is_delivered()
    );
    fs::copy(site.path("cluster.toml"), site.path("old.toml")).unwrap();
    site.append_fourth_node();
    site.run("apply").unwrap();
    let mut added = site.node(3);
    added.says("is ready");
    eventually(|| old_client.nodes_connected() == 4 && gateway.nodes_connected() == 4);
    // It holds no shard yet, and an old file must not hide what it may come to count.
    eventually(|| {
        let status = site.command("status --json --cluster old.toml").output().unwrap().stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap_or_default();
        status["nodes"][3]["state"] == "ready" && status["file_differences"][0] == "leave out node node-3"
    });
    let seed = format!("tidegate://127.0.0.1:{}", site.port);
    eventually(|| site.run(&format!("undrain node-3 -c {seed}")).is_ok());
    site.run("move crane/0 --to node-3").unwrap();
    let connect = || Client::open(site.path("old.toml"), site.path("keys/operator.key")).unwrap();
    eventually(|| connect().nodes_connected() == 4);
    let status = site.command("status --cluster old.toml").output().unwrap().stdout;
    assert!(String::from_utf8(status).unwrap().contains("This cluster file is not in force"));
    // An answer comes from the leader alone.
    assert_eq!(note(&old_client, 1), [1]);
    nodes[1].signal(Signal::KILL);
    assert_eq!(note(&old_client, 2), [1, 2]);
}

fn a_shard_goes_on_without_a_lost_node_only_when_told_what_that_risks(site: &Site) {
    site.append_fourth_node();
    let mut nodes = [0, 1, 2, 3].map(|number| site.node(number));
    nodes.iter_mut().for_each(|node| node.says("is ready"));
    note(&site.client("operator").unwrap(), 1);
    site.fails("go-on-without node-0 --accept-loss", "node-0 is running");
    drop(nodes);
    let mut survivors = [1, 2, 3].map(|number| site.node(number));
    survivors[2].says("is ready");
    eventually(|| site.run("go-on-without node-0").unwrap_err().contains("nothing was changed"));
    site.fails("drain node-0 --timeout 1", "has no leader, and waits for node-0");
    assert!(site.run("go-on-without node-0 --accept-loss").unwrap().contains("may be lost"));
    assert_eq!(note(&site.client("operator").unwrap(), 2), [1, 2]);
}

fn two_empty_directories_wait_for_their_data_or_for_an_operator(site: &Site) {
    let nodes = site.nodes();
    note(&site.client("operator").unwrap(), 1);
    drop(nodes);
    (0..2).for_each(|number| fs::remove_dir_all(site.path(&format!("data/node-{number}"))).unwrap());
    let _nodes = [0, 1, 2].map(|number| site.node(number));
    let status = || String::from_utf8(site.command("status").output().unwrap().stdout).unwrap();
    eventually(|| status().contains("its data is missing on node-0 and node-1"));
    site.fails("go-on-without node-2 --accept-loss", "node-2 is running");
    eventually(|| site.run("go-on-without node-0").unwrap_err().contains("nothing was changed"));
    assert!(site.run("go-on-without node-0 --accept-loss").unwrap().contains("a stop may be forgotten"));
    // The third disk may or may not have had the first note.
    assert!(note(&site.client("operator").unwrap(), 2).ends_with(&[2]));
}

fn a_drain_sees_the_shards_that_another_zone_has_moved_to_the_node(site: &Site) {
    site.append_fourth_node();
    let mut file = fs::read_to_string(site.path("cluster.toml")).unwrap();
    for line in ["name = \"node-0\"\n", "[[actors]]\n"] {
        file = file.replace(line, &format!("{line}zone = \"small\"\n"));
    }
    fs::write(site.path("cluster.toml"), file).unwrap();
    let mut nodes = [0, 1, 2, 3].map(|number| site.node(number));
    nodes.iter_mut().for_each(|node| node.says("is ready"));
    site.run("replace node-1 --with node-3").unwrap();
    site.fails("drain node-3", "no running node can take node-3's place");
}
