//! How a running node takes up another version of the layout, and its rules.

use std::sync::Arc;

use super::Node;
use crate::{
    Blob, Cluster, Edition, Instant, LayoutNews, Peer, Program, READ_LEASE, Rights, ShardId, Span,
    StartError, founding::Founding, rules::Rules,
};

const TELL_OF_READS_EVERY: Span = Span::millis(100);

/// Until when client keys may read, and when a read is next worth telling of.
pub(super) struct Reads {
    until: Instant,
    tell_at: Instant,
}

impl Reads {
    /// For a node that keeps no layout, and so knows of no revocations that it could lack.
    pub(super) const ALWAYS: Self = Self { until: Instant::NEVER, tell_at: Instant::LONG_AGO };
}

impl Node {
    /// Takes a cluster that differs at most by further or retired nodes, by [live settings](crate::Settings::with_live),
    /// and by [growth](crate::Growth). With growth, its [program](Self::set_program) and rules must follow at once.
    pub fn set_layout(&mut self, cluster: Arc<Cluster>, edition: Edition) {
        let is_start = self.host.net.edition() == Edition::default();
        if self.host.net.set_edition(edition) || is_start {
            self.host.net.raise_fence(cluster.fence_at_start());
        }
        let old = self.host.net.set_cluster(cluster.clone());
        if !is_start {
            self.host.net.note_former_fallbacks(&old);
        }
        let now = self.host.net.now();
        self.host.permits_mut().set_retired(now, &cluster.retirements.actors);
        let has_grown = old.growth != cluster.growth;
        if has_grown {
            self.host.permits_mut().outdate();
        }
        if has_grown || (old.nodes.len(), &old.retired) != (cluster.nodes.len(), &cluster.retired) {
            self.briefings.follow(self.host.net.now(), self.host.id(), &cluster);
            self.founding =
                Founding::new(self.host.id(), &cluster, std::mem::take(&mut self.founding.appended));
            self.shards.iter_mut().for_each(|shard| shard.join(&mut self.host));
        }
        for (shard, spec) in (0..).map(ShardId).zip(&cluster.shards).skip(old.shards.len()) {
            if spec.members.contains(&self.host.id()) {
                self.add_empty_replica(shard);
            }
        }
    }

    /// The same program, with the names of the last cluster.
    pub fn set_program(&mut self, program: Arc<dyn Program>) {
        self.host.set_program(program);
    }

    /// While it is held, a node takes only the layout's words from other nodes. So it can neither lead nor follow.
    pub fn hold(&mut self, is_held: bool) {
        self.is_held = is_held;
    }

    /// From then on it ignores clients that ask for its history, its actors' states or its topics, unless they hold the
    /// cluster key. They ask again. A read in the last half of the [lease](READ_LEASE), or after it, is [news](LayoutNews::Read).
    pub fn allow_reads_until(&mut self, until: Instant) {
        self.reads.until = until;
    }

    pub(super) fn admits_read(&mut self, from: Peer) -> bool {
        let now = self.host.net.now();
        if now + READ_LEASE / 2 < self.reads.until || self.host.rights_of(from) == Rights::All {
            return true;
        }
        if self.reads.tell_at <= now {
            self.reads.tell_at = now + TELL_OF_READS_EVERY;
            self.host.net.add_news(LayoutNews::Read);
        }
        now < self.reads.until
    }

    /// Each shard that it leads is handed over, so that a new term takes these rules up. If they have no file in common
    /// with the last, its leaders step down at once, as at a restart. After an error the node must not go on.
    pub fn set_rules(&mut self, now: Instant, rules: Arc<Rules>) -> Result<(), StartError> {
        self.shards.iter().try_for_each(|shard| shard.check_rules(&rules))?;
        self.host.net.set_now(now);
        let (files, shared) = (rules.files(), rules.files().shared_with(self.host.net.announced_rules()));
        if let Some(window) = self.host.rules().window_shortened_by(&rules) {
            self.old_groups =
                Some((self.old_groups.map_or(window, |(older, _)| older.max(window)), Instant::NEVER));
        }
        self.host.set_rules(rules);
        self.shards.stir_all();
        if shared.is_none() {
            self.shards.iter_mut().for_each(|shard| shard.step_down(&mut self.host));
        }
        self.host.net.announce_rules(shared.unwrap_or(files));
        Ok(())
    }

    /// Whether no turn can run here under other rules than the [last](Self::set_rules), the node tells its peers so, and
    /// the shared ones that its shards keep have started. Until then, a new interlock drops what it hears. Its shards have
    /// also taken the last step of a change of actors.
    pub fn has_taken_rules(&self) -> bool {
        let rules = self.host.rules();
        self.host.net.announced_rules() == rules.files()
            && !self.leads_under_old_rules()
            && self.old_groups.is_none()
            && !self.host.permits().are_outdated()
            && self.shards.iter().all(|shard| shard.has_started_rules(rules) && shard.has_grown(&self.host))
    }

    pub(super) fn tend_rules(&mut self) {
        if self.host.permits().are_outdated() {
            let (now, cluster) = (self.host.net.now(), self.host.net.cluster.clone());
            self.host.permits_mut().renew_some(now, &cluster);
        }
        let (now, files) = (self.host.net.now(), self.host.rules().files());
        if self.host.net.announced_rules() == files && self.old_groups.is_none()
            || self.leads_under_old_rules()
        {
            return;
        }
        self.host.net.announce_rules(files);
        self.old_groups.take_if(|(window, end)| {
            // An eighth covers any drift.
            *end = (*end).min(now + *window + *window / 8);
            *end <= now
        });
    }

    fn leads_under_old_rules(&self) -> bool {
        self.shards.iter().any(|shard| shard.has_old_rules(&self.host))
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
