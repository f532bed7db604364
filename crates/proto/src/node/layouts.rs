//! A running node takes up a later layout: its cluster, its rules and the program that is bound to them.
//!
//! Each of its leaders keeps the last three until it is between two turns.

use std::sync::Arc;

use super::Node;
use crate::{
    Blob, Cluster, Edition, Instant, LayoutNews, Peer, Program, ShardId, Span, StartError, rules::Rules,
    shard::Shard,
};

/// Groups that were gathered under earlier rules, which gave them a longer window.
#[derive(Clone, Copy)]
pub(super) struct OldGroups {
    window: Span,
    /// Known once no leader here can gather any more.
    end: Instant,
}

impl Node {
    /// Takes a cluster that [extends](Cluster::extends) the last, and has its nodes and all but its
    /// [live settings](crate::Settings::with_live). The rules and the program of another step must come with it.
    pub fn set_layout(&mut self, cluster: Arc<Cluster>, edition: Edition) {
        self.host.net.set_edition(edition);
        let old = self.host.net.set_cluster(cluster.clone());
        if Arc::ptr_eq(&old, &cluster) {
            return;
        }
        let me = self.host.id();
        self.briefings.follow(self.host.net.now(), me, &cluster);
        self.shards.retain(|shard| !cluster.is_shard_retired(shard.id));
        if (&old.nodes, &old.retired, old.shards.len())
            != (&cluster.nodes, &cluster.retired, cluster.shards.len())
        {
            self.shards.iter_mut().for_each(|shard| shard.join(&mut self.host));
        }
        for (shard, spec) in (0..).map(ShardId).zip(&cluster.shards).skip(old.shards.len()) {
            if spec.members.contains(&me) {
                self.add_empty_replica(shard);
            }
        }
        if (old.step, &old.sets) != (cluster.step, &cluster.sets) {
            self.host.permits_mut().outdate();
        }
    }

    /// The same program, bound to the cluster of the last [`set_layout`](Self::set_layout).
    pub fn set_program(&mut self, program: Arc<dyn Program>) {
        self.host.set_program(program);
    }

    /// How many nodes its version of the layout lists, which its own files may exceed. Give it before that version.
    pub fn set_listed_nodes(&mut self, count: usize) {
        self.host.net.announce_nodes(count as u32);
    }

    /// Nodes serve together only if they have the same. It stands for their numbering, and the settings that they share.
    pub fn set_kinship(&mut self, kinship: u64) {
        self.host.net.announce_kinship(kinship);
    }

    /// If these have no file in common with the last, its leaders step down at once, as at a restart. After an error the
    /// node must not go on.
    pub fn set_rules(&mut self, now: Instant, rules: Arc<Rules>) -> Result<(), StartError> {
        self.shards.iter().try_for_each(|shard| shard.check_rules(&rules))?;
        self.host.net.set_now(now);
        let (files, shared) = (rules.files(), rules.files().shared_with(self.host.net.announced_rules()));
        if let Some(window) = self.host.rules().window_shortened_by(&rules) {
            let window = self.old_groups.map_or(window, |older| older.window.max(window));
            self.old_groups = Some(OldGroups { window, end: Instant::NEVER });
        }
        self.host.set_rules(rules);
        if shared.is_none() {
            self.shards.iter_mut().for_each(|shard| shard.step_down(&mut self.host));
        }
        self.host.net.announce_rules(shared.unwrap_or(files));
        if self.shards.iter().any(|shard| !self.host.has_run(shard.id)) {
            self.briefings.gather(&self.host, &self.shards);
        }
        Ok(())
    }

    /// Whether no turn can run here under other rules than the [last](Self::set_rules), the node tells its peers so, and
    /// the shared ones that its shards keep have started. Until then, a new interlock drops what it hears.
    pub fn has_taken_rules(&self) -> bool {
        let rules = self.host.rules();
        self.has_left_old_rules() && self.shards.iter().all(|shard| shard.has_started_rules(rules))
    }

    fn has_left_old_rules(&self) -> bool {
        self.host.net.announced_rules() == self.host.rules().files()
            && !self.leads_under_old_layout()
            && self.old_groups.is_none()
    }

    /// The step that it has, and the shards for which it vouches that they have finished that.
    pub fn finished_shards(&self) -> (u32, Vec<ShardId>) {
        let step = self.host.net.cluster.step;
        let is_ready = self.has_left_old_rules() && !self.host.permits().are_outdated();
        let is_finished =
            |it: &&Shard| is_ready && it.has_finished(step) && it.has_started_rules(self.host.rules());
        (step, self.shards.iter().filter(is_finished).map(|shard| shard.id).collect())
    }

    /// Whether it has any log, which only the present numbering can read.
    pub fn has_data(&self) -> bool {
        !self.unread.is_empty() || self.shards.iter().any(|shard| shard.replica().log().last().index > 0)
    }

    /// Call it on each tick.
    pub(super) fn tend_layout(&mut self) {
        if self.host.permits().are_outdated() {
            let cluster = self.host.net.cluster.clone();
            self.host.permits_mut().renew_some(&cluster);
        }
        let (now, files) = (self.host.net.now(), self.host.rules().files());
        if self.host.net.announced_rules() == files && self.old_groups.is_none()
            || self.leads_under_old_layout()
        {
            return;
        }
        self.host.net.announce_rules(files);
        if self.shards.iter().all(|it| !it.is_seated() || it.has_finished(self.host.net.cluster.step)) {
            self.old_groups.take_if(|OldGroups { window, end }| {
                // An eighth covers any drift.
                *end = (*end).min(now + *window + *window / 8);
                *end <= now
            });
        }
    }

    fn leads_under_old_layout(&self) -> bool {
        self.shards.iter().any(|shard| shard.has_old_layout(&self.host))
    }

    /// For operators: how this node or its files differ from the agreed layout. Any key may read it.
    pub fn remark_on_layout(&mut self, remark: Option<String>) {
        self.host.observer.layout_remark = remark;
    }

    pub fn poll_layout_news(&mut self) -> Option<LayoutNews> {
        self.host.net.poll_layout_news()
    }

    pub fn send_layout_word(&mut self, now: Instant, to: Peer, bytes: Blob) {
        self.host.net.send_layout_word(now, to, bytes);
    }
}
