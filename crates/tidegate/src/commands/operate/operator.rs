//! Gives orders to shards, and keeps what they answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::{Duration, Instant},
};

use miette::{bail, ensure};
use tidegate_proto::{NodeId, Order, Role, Seating, ShardId, ShardSpec, Wait};

use crate::{
    Client, ClientKey, Layout, ReadError,
    commands::{Access, say},
    millis,
};

pub(super) const ROUND: Duration = millis(100);
/// A recovering replica forgets whom it has heard at each probe, so one answer is not enough.
const SURVEY_ROUNDS: usize = 5;

#[derive(Debug, clap::Args)]
pub(super) struct OperatorOptions {
    #[command(flatten)]
    pub access: Access,
    /// How long to wait for the result
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u64,
}

impl OperatorOptions {
    pub(super) fn connect(&self) -> miette::Result<Operator> {
        let (layout, key) = self.access.load()?;
        self.connect_to(&layout, key)
    }

    pub(super) fn connect_to(&self, layout: &Layout, key: ClientKey) -> miette::Result<Operator> {
        let client = futures_lite::future::block_on(Client::connect_for(
            layout,
            key,
            crate::client::Purpose::Operating,
            || None,
        ))?;
        let (layout, patience) = (client.layout(), Duration::from_secs(self.timeout));
        let mut operator = Operator { client, layout, patience, heard: BTreeMap::new() };
        operator.follow_layout()?;
        Ok(operator)
    }
}

pub(super) struct Operator {
    pub client: Client,
    pub layout: Layout,
    pub patience: Duration,
    heard: BTreeMap<ShardId, Heard>,
}

struct Heard {
    /// Who gave the seating.
    from: NodeId,
    /// The latest answer of a leader, or else of any replica.
    seating: Seating,
    /// The furthest that a recovering replica has been seen to get, and the fewest nodes that it waited for there.
    wait: Wait,
    waiting_for: Vec<NodeId>,
}

impl Operator {
    /// An order for every shard must know those that `apply` has added.
    fn follow_layout(&mut self) -> miette::Result<()> {
        ensure!(self.client.wait_for_layout(self.patience), ReadError::OldLayout);
        self.layout = self.client.layout();
        Ok(())
    }

    /// Surveys the shards that `list` gives, and does so again if their answers tell of further ones.
    pub(super) fn survey_all(
        &mut self,
        list: impl Fn(&Self) -> miette::Result<Vec<ShardId>>,
    ) -> miette::Result<Vec<ShardId>> {
        loop {
            let shards = list(self)?;
            self.survey(&shards)?;
            self.follow_layout()?;
            if list(self)? == shards {
                return Ok(shards);
            }
        }
    }

    pub(super) fn spec(&self, shard: ShardId) -> &ShardSpec {
        &self.layout.cluster().shards[shard.0 as usize]
    }

    pub(super) fn seating(&self, shard: ShardId) -> Option<&Seating> {
        self.heard.get(&shard).map(|heard| &heard.seating)
    }

    pub(super) fn waiting_for(&self, shard: ShardId) -> (Wait, &[NodeId]) {
        self.heard.get(&shard).map_or((Wait::Replicas, &[]), |heard| (heard.wait, &heard.waiting_for))
    }

    pub(super) fn shards_near(&self, node: NodeId) -> Vec<ShardId> {
        self.layout.cluster().shards_near(node).collect()
    }

    pub(super) fn all_shards(&self) -> Vec<ShardId> {
        (0..self.layout.cluster().shards.len() as u32).map(ShardId).collect()
    }

    /// The shards near a node, and any that say that they have to do with it: its zone in the file may have been changed since.
    pub(super) fn shards_for(&mut self, node: NodeId) -> miette::Result<Vec<ShardId>> {
        let mut shards = self.survey_all(|it| Ok(it.all_shards()))?;
        let near = self.shards_near(node);
        let names_it = |Seating { members, wishes, .. }: &Seating| {
            members.iter().chain(&wishes.places).chain(&wishes.drained).any(|&it| it == node)
        };
        shards.retain(|&shard| near.contains(&shard) || self.seating(shard).is_some_and(names_it));
        Ok(shards)
    }

    /// Those of [`shards_for`](Self::shards_for), or else the first. Some shard must keep a drain for those that come later.
    pub(super) fn or_first_shard(&self, mut shards: Vec<ShardId>) -> Vec<ShardId> {
        if shards.is_empty() {
            shards.extend(self.all_shards().first());
        }
        shards
    }

    /// The running nodes that could join the shard, the best first.
    pub(super) fn spares_for(&self, shard: ShardId) -> Vec<NodeId> {
        let Some(Seating { members, out, wishes, .. }) = self.seating(shard) else { return Vec::new() };
        let mut spares = Vec::new();
        for node in wishes.places.into_iter().chain(self.layout.cluster().zone_of(wishes.places[0])) {
            let is_free = (!members.contains(&node) || *out == Some(node)) && !wishes.drained.contains(&node);
            spares.extend(
                (is_free && self.client.has_reached(node) && !spares.contains(&node)).then_some(node),
            );
        }
        spares
    }

    /// Those, and then the drained ones, which are better than a shard that waits.
    pub(super) fn last_resorts_for(&self, shard: ShardId) -> Vec<NodeId> {
        let mut spares = self.spares_for(shard);
        if let Some(Seating { members, out, wishes, .. }) = self.seating(shard) {
            let is_free = |node: &NodeId| !members.contains(node) || *out == Some(*node);
            let zone = self.layout.cluster().zone_of(wishes.places[0]);
            spares.extend(
                zone.filter(|it| wishes.drained.contains(it) && is_free(it) && self.client.has_reached(*it)),
            );
        }
        spares
    }

    pub(super) fn require_running(&self, node: NodeId) -> miette::Result<()> {
        ensure!(
            self.client.has_reached(node),
            help = "start it first",
            "{} does not answer",
            self.name(node)
        );
        Ok(())
    }

    /// Of shards that have been surveyed.
    pub(super) fn require_leaders(&self, shards: &[ShardId]) -> miette::Result<()> {
        match shards.iter().find(|&&shard| self.seating(shard).is_none_or(|it| it.role != Role::Leader)) {
            Some(&shard) => bail!(
                help = "`status` says what it needs",
                "nothing was changed, since {} {}",
                self.describe(shard),
                self.obstacle(shard)
            ),
            None => Ok(()),
        }
    }

    pub(super) fn require_zone(&self, node: NodeId, neighbour: NodeId) -> miette::Result<()> {
        ensure!(
            self.layout.cluster().zone_of(neighbour).any(|other| other == node),
            help = "actors stay in their zone, so that it keeps working when it is cut off",
            "{} is not in the zone of {}",
            self.name(node),
            self.name(neighbour)
        );
        Ok(())
    }

    /// Finds out how these shards stand.
    pub(super) fn survey(&mut self, shards: &[ShardId]) -> miette::Result<()> {
        for _ in 0..SURVEY_ROUNDS {
            shards.iter().for_each(|&shard| self.client.order(shard, &[Order::Report]));
            self.listen()?;
        }
        Ok(())
    }

    /// The shards that may be running on these nodes alone, since no leader says otherwise now.
    pub(super) fn shards_left_to(&mut self, nodes: &[NodeId]) -> miette::Result<Vec<ShardId>> {
        let (mut shards, cluster) = (self.all_shards(), self.client.cluster());
        shards.retain(|&shard| cluster.nodes_near(shard).iter().filter(|it| nodes.contains(it)).count() > 1);
        if !shards.is_empty() {
            self.client.seatings();
            self.heard.clear();
            self.survey(&shards)?;
        }
        let is_elsewhere = |seating: &Seating| {
            seating.role == Role::Leader && seating.members.iter().filter(|it| nodes.contains(it)).count() < 2
        };
        shards.retain(|&shard| !self.seating(shard).is_some_and(is_elsewhere));
        Ok(shards)
    }

    /// Those of the surveyed shards whose history any replica finds in doubt on this node. Each side of a rivalry names
    /// others, and `status` lists them all.
    pub(super) fn in_doubt_on(&mut self, node: NodeId, shards: &[ShardId]) -> BTreeSet<ShardId> {
        self.stopped_where(shards, |it| it.wait == Wait::History && it.waiting_for.contains(&node))
    }

    /// Those of the surveyed shards that the file puts on this node and two more that are all retired, and of which no
    /// replica answers.
    pub(super) fn unfounded_on(&mut self, node: NodeId, shards: &[ShardId]) -> Vec<ShardId> {
        let mut unheard = shards.to_vec();
        unheard.retain(|&it| self.layout.cluster().has_only_retired(it) && self.seating(it).is_none());
        unheard.retain(|&it| self.spec(it).members.contains(&node));
        let held = self.stopped_where(&unheard, |_| true);
        unheard.retain(|shard| !held.contains(shard));
        unheard
    }

    /// Those of the surveyed shards that have no leader, and some replica in the zone that stands so.
    fn stopped_where(&mut self, shards: &[ShardId], stands: impl Fn(&Seating) -> bool) -> BTreeSet<ShardId> {
        let is_led = |&shard: &ShardId| self.seating(shard).is_some_and(|it| it.role == Role::Leader);
        let stopped: Vec<_> = shards.iter().copied().filter(|shard| !is_led(shard)).collect();
        let mut found = BTreeSet::new();
        for _ in (0..SURVEY_ROUNDS).filter(|_| !stopped.is_empty()) {
            stopped.iter().for_each(|&shard| self.client.ask_zone(shard));
            thread::sleep(ROUND);
            let answers = self.client.seatings().into_iter().map(|(_, seating)| seating);
            found.extend(answers.filter(&stands).map(|it| it.shard));
        }
        found
    }

    /// Gives up the history of a stopped node in those of these shards that are in doubt on it. Gives those that
    /// are then in no doubt at all, which must be surveyed anew. In the others a seat could go to the wrong side.
    pub(super) fn give_up_history(&mut self, missing: NodeId, shards: &[ShardId]) -> Vec<ShardId> {
        let mut doubted = Vec::from_iter(self.in_doubt_on(missing, shards));
        let (began, order) = (Instant::now(), [Order::GoOnWithout { missing, new: missing }]);
        // Replicas take the order only once the node has been silent for a while.
        while began.elapsed() < self.patience {
            let is_last = self.in_doubt_on(missing, &doubted).is_empty();
            for _ in 0..SURVEY_ROUNDS {
                doubted.iter().for_each(|&shard| self.client.order(shard, &order));
                thread::sleep(ROUND);
                self.client.seatings();
            }
            if is_last {
                break;
            }
        }
        let unsettled = self.stopped_where(&doubted, |it| it.wait == Wait::History);
        doubted.retain(|shard| !unsettled.contains(shard));
        self.heard.retain(|shard, _| !doubted.contains(shard));
        doubted
    }

    /// Repeats each shard's orders until its leader's answer passes `done`, and says which have changed.
    pub(super) fn insist(
        &mut self,
        shards: &[ShardId],
        orders: impl Fn(ShardId) -> Vec<Order>,
        done: impl Fn(NodeId, &Seating) -> bool,
    ) -> miette::Result<()> {
        let (began, mut open) = (Instant::now(), BTreeSet::from_iter(shards.iter().copied()));
        let mut first = BTreeMap::new();
        while !open.is_empty() && began.elapsed() < self.patience {
            for &shard in shards {
                let mut orders = orders(shard);
                // A shard that is done must go on hearing that the command is alive.
                orders.retain(|order| open.contains(&shard) || matches!(order, Order::Vacate { .. }));
                self.client.order(shard, &orders);
            }
            for (node, seating) in self.listen()? {
                let before = *first.entry(seating.shard).or_insert((seating.members, seating.home));
                if seating.role == Role::Leader
                    && done(node, &seating)
                    && open.remove(&seating.shard)
                    && before != (seating.members, node)
                {
                    let members = self.names(&seating.members);
                    say!("{} is on {members}, led by {}", self.describe(seating.shard), self.name(node));
                }
            }
        }
        let stuck = open.iter().map(|&shard| format!("\n{} {}", self.describe(shard), self.obstacle(shard)));
        ensure!(
            open.is_empty(),
            help = "shards that have taken the order go on trying. Run the command again to wait longer",
            "not finished after {:?}:{}",
            self.patience,
            stuck.collect::<String>()
        );
        Ok(())
    }

    pub(super) fn describe(&self, shard: ShardId) -> String {
        match &self.spec(shard).actors[..] {
            [] => format!("shard {}", shard.0),
            [only] => format!("shard {} ({})", shard.0, only.name),
            [first, rest @ ..] => format!("shard {} ({} and {} more)", shard.0, first.name, rest.len()),
        }
    }

    /// Waits one round, and gives its answers.
    fn listen(&mut self) -> miette::Result<Vec<(NodeId, Seating)>> {
        thread::sleep(ROUND);
        let answers = self.client.seatings();
        for &(from, ref seating) in &answers {
            if seating.forbidden {
                bail!(
                    help = "use `--key` with a key that was issued with `--operator`",
                    "this is not an operator's key"
                );
            }
            let fresh =
                || Heard { from, seating: seating.clone(), wait: Wait::Replicas, waiting_for: Vec::new() };
            let heard = self.heard.entry(seating.shard).or_insert_with(fresh);
            let waiting_for = &seating.waiting_for;
            if seating.role == Role::Leader || heard.seating.role != Role::Leader {
                (heard.from, heard.seating) = (from, seating.clone());
            }
            let is_further = (seating.wait, heard.waiting_for.len()) > (heard.wait, waiting_for.len());
            if !waiting_for.is_empty() && (heard.waiting_for.is_empty() || is_further) {
                (heard.wait, heard.waiting_for) = (seating.wait, waiting_for.clone());
            }
        }
        Ok(answers)
    }

    fn obstacle(&self, shard: ShardId) -> String {
        let Some(Heard { from, seating, waiting_for, .. }) = self.heard.get(&shard) else {
            return "does not answer".into();
        };
        let behind: Vec<_> =
            seating.members.into_iter().filter(|node| !seating.in_step.contains(node)).collect();
        let is_placed = seating.members.iter().all(|&node| seating.wishes.wants(node));
        match seating.role {
            Role::Leader if behind.is_empty() && !seating.lacking_files.is_empty() => {
                format!("waits for {} to copy its files of records", self.names(&seating.lacking_files))
            }
            Role::Leader if behind.is_empty() && *from != seating.home && is_placed => format!(
                "is still led by {}, since {} does not keep up. Check that machine for stalls",
                self.name(*from),
                self.name(seating.home)
            ),
            Role::Leader if behind.is_empty() => format!("is still on {}", self.names(&seating.members)),
            Role::Leader => format!("waits for {} to catch up", self.names(&behind)),
            _ if waiting_for.is_empty() => "has no leader".into(),
            _ => format!("has no leader, and waits for {}", self.names(waiting_for)),
        }
    }

    /// The cluster may have a node that this copy of its file lacks.
    fn name(&self, node: NodeId) -> String {
        let spec = self.layout.cluster().nodes.get(node.0 as usize);
        spec.map_or_else(|| format!("node number {}", node.0), |spec| spec.name.clone())
    }

    pub(super) fn names(&self, nodes: &[NodeId]) -> String {
        nodes.iter().map(|&node| self.name(node)).collect::<Vec<_>>().join(", ")
    }
}
