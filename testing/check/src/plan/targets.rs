//! Whom the operations of one traffic go to.

use std::sync::Arc;

use rand::{RngExt, seq::SliceRandom};
use rand_distr::{Distribution, weighted::WeightedAliasIndex};
use rand_xoshiro::SplitMix64;
use rustc_hash::{FxHashMap, FxHashSet};
use tidegate_scenario::{Kind, Scenario, Traffic};

use super::{PlanError, Roster};

/// Zipf weights by their number and the bits of their exponent, shared between zones and traffics.
pub(super) type Weights = FxHashMap<(usize, u64), Arc<WeightedAliasIndex<f32>>>;

/// Candidates in a seeded order of popularity.
#[derive(Debug)]
struct Ranking {
    ranked: Vec<u32>,
    weights: Arc<WeightedAliasIndex<f32>>,
}

impl Ranking {
    fn new(mut ranked: Vec<u32>, zipf: f64, rng: &mut SplitMix64, shared: &mut Weights) -> Self {
        ranked.shuffle(rng);
        let weights = shared.entry((ranked.len(), zipf.to_bits())).or_insert_with(|| {
            let weights = (1..=ranked.len()).map(|rank| (rank as f64).powf(-zipf) as f32).collect();
            Arc::new(WeightedAliasIndex::new(weights).expect("the first rank has weight 1"))
        });
        Self { weights: weights.clone(), ranked }
    }

    /// Draws a rank, and takes the first candidate from there on that `fits`.
    fn draw(&self, rng: &mut SplitMix64, fits: impl Fn(u32) -> bool) -> Option<u32> {
        let (above, from_here) = self.ranked.split_at(self.weights.sample(rng));
        from_here.iter().chain(above).copied().find(|&candidate| fits(candidate))
    }
}

#[derive(Debug)]
pub(super) struct Targets {
    kind: Kind,
    local: f64,
    /// Of actors, or for a stop of zones.
    anywhere: Ranking,
    /// By zone. `None` where the zone cannot fill an operation, which then goes anywhere.
    nearby: Vec<Option<Ranking>>,
    by_zone: Vec<Vec<u32>>,
}

impl Targets {
    pub(super) fn new(
        scenario: &Scenario,
        roster: &Roster,
        traffic: &Traffic,
        rng: &mut SplitMix64,
        shared: &mut Weights,
    ) -> Result<Self, PlanError> {
        let is_wanted = |&actor: &u32| traffic.target_node.is_none_or(|node| node == roster.home(actor));
        let mut all: Vec<u32> = roster.targets(traffic.to).filter(is_wanted).collect();
        let mut by_zone = vec![Vec::new(); scenario.terminal.zones as usize];
        all.iter().for_each(|&actor| by_zone[roster.zone(actor) as usize].push(actor));

        let (members, span) = members_and_span(traffic.kind);
        let can_fill = |actors: &[u32]| {
            let nodes: FxHashSet<u32> = actors.iter().map(|&actor| roster.home(actor)).collect();
            actors.len() >= members && nodes.len() >= span
        };
        if !can_fill(&all) {
            return Err(PlanError { traffic: traffic.name.clone(), members, span });
        }
        let is_stop = matches!(traffic.kind, Kind::Stop { .. });
        if is_stop {
            all = (0..scenario.terminal.zones).filter(|&zone| !by_zone[zone as usize].is_empty()).collect();
        }
        let mut rank = |candidates| Ranking::new(candidates, traffic.zipf, rng, shared);
        let anywhere = rank(all);
        let nearby = by_zone.iter().zip(0..).map(|(actors, zone)| {
            (traffic.local > 0.0 && can_fill(actors))
                .then(|| rank(if is_stop { vec![zone] } else { actors.clone() }))
        });
        Ok(Self { kind: traffic.kind, local: traffic.local, anywhere, nearby: nearby.collect(), by_zone })
    }

    /// Appends one operation's targets, which are distinct, to the empty `out`.
    pub(super) fn draw(&self, roster: &Roster, from: (u32, u32), rng: &mut SplitMix64, out: &mut Vec<u32>) {
        let (sender, zone) = from;
        let nearby = self.nearby[zone as usize].as_ref().filter(|_| rng.random::<f64>() < self.local);
        let ranking = nearby.unwrap_or(&self.anywhere);
        match self.kind {
            Kind::Message { .. } | Kind::Lift { .. } => {
                out.push(ranking.draw(rng, |actor| actor != sender).unwrap_or(sender));
            }
            Kind::Stop { zones: wanted, .. } => {
                let mut zones = Vec::from_iter(ranking.draw(rng, |_| true));
                for _ in 1..wanted {
                    let next = self.anywhere.draw(rng, |zone| !zones.contains(&zone));
                    zones.extend(next);
                }
                out.extend(zones.iter().flat_map(|&zone| &self.by_zone[zone as usize]));
            }
            Kind::Group { .. } | Kind::Sequence { .. } => {
                let (members, span) = members_and_span(self.kind);
                let (mut taken, mut nodes) = (FxHashSet::default(), FxHashSet::default());
                for left in (1..=members).rev() {
                    let needs_new_node = nodes.len() + left <= span;
                    let fits = |actor| {
                        !(taken.contains(&actor) || needs_new_node && nodes.contains(&roster.home(actor)))
                    };
                    let actor = ranking.draw(rng, fits).expect("a ranking can fill an operation");
                    taken.insert(actor);
                    nodes.insert(roster.home(actor));
                    out.push(actor);
                }
            }
        }
    }
}

fn members_and_span(kind: Kind) -> (usize, usize) {
    match kind {
        Kind::Group { members, span, .. } => (members as usize, span as usize),
        Kind::Sequence { members, .. } => (members as usize, 1),
        Kind::Message { .. } | Kind::Stop { .. } | Kind::Lift { .. } => (1, 1),
    }
}
