//! What `tidegate stops` lists, read from the shards as that command reads it.

use std::fmt;

use tidegate::{ActorId, Kind};
use tidegate_proto::{
    SetId, ShardId,
    history::{Happened, Source},
    inquiry::{Finding, Query, Standing},
    name_hash,
};

use super::{
    cast::Family,
    draw::{KEYS, Route},
    record::Sender,
    terminal::Terminal,
};

#[derive(PartialEq)]
pub(super) struct Row {
    /// `None` if the stop is a dynamic set's own.
    pub cart: Option<u32>,
    pub set: Option<&'static str>,
    pub family: Family,
    /// Who sent it, if that is a key or a cart.
    pub from: Option<Sender>,
    /// Whose resume it needs.
    pub sender: Option<Sender>,
    /// What that resume must have in its field.
    pub by: Option<String>,
    /// Whether it is an interlock that has left the rules file.
    pub is_former: bool,
}

impl Terminal {
    pub(super) fn list_stops(&mut self) -> Vec<Row> {
        let mut rows = Vec::new();
        for shard in (0..self.names(self.foreman).cluster().shards.len() as u32).map(ShardId) {
            let Some(Finding::Holders(all)) = self.inquire(shard, Query::Holders) else {
                panic!("{shard:?} lists no stops after a calm")
            };
            rows.extend(all.into_iter().map(|it| self.row(shard, it)));
        }
        rows
    }

    fn row(&mut self, shard: ShardId, Standing { set, holder, stop, former_rule, .. }: Standing) -> Row {
        let Some(Happened::Message { from, letter, .. }) = stop.what else {
            panic!("that stop is no message")
        };
        let families = [Family::Stop, Family::Halt, Family::Pause];
        let value = |key: &str| holder.iter().find(|it| it.0 == key).map(|it| it.1.clone());
        let sender = value("@sender").and_then(|text| match text.split_once(' ')? {
            ("client", name) => key(name),
            (_, place) => Some(self.cart(self.newest_names().any_actor(&format!("@{place}")).ok()?)),
        });
        Row {
            cart: stop.slot.map(|slot| self.cart_at(ActorId { shard, slot })),
            set: ["terminal", "quay", "yard", "berth"]
                .into_iter()
                .find(|it| set == Some(SetId(name_hash(it)))),
            family: families.into_iter().find(|it| Kind(name_hash(it.kind(true))) == letter.kind).unwrap(),
            from: self.sender(from),
            sender,
            by: value("by").map(|it| it.trim_matches('"').into()),
            is_former: former_rule.is_some(),
        }
    }

    fn sender(&self, source: Source) -> Option<Sender> {
        match source {
            Source::Key(name) => key(&name),
            Source::Actor(actor) => Some(self.cart(actor)),
            Source::Replay(source) => self.sender(*source),
            _ => None,
        }
    }

    fn cart(&self, actor: ActorId) -> Sender {
        Sender::Cart(self.cart_at(actor), Route::SafetyTurn)
    }
}

fn key(name: &str) -> Option<Sender> {
    KEYS.iter().position(|it| *it == name).map(Sender::Key)
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |sender| match sender {
            Sender::Key(key) => KEYS[key].into(),
            Sender::Cart(cart, _) => format!("cart {cart}"),
            Sender::Nobody(_) => "nobody".into(),
        };
        let parts = [
            self.cart.map(|cart| format!("at cart {cart}")),
            self.set.map(|set| format!("of the {set}")),
            self.from.map(|it| format!("from {}", name(it))),
            self.sender.map(|it| format!("held by {}", name(it))),
            self.by.as_ref().map(|by| format!("by {by}")),
            self.is_former.then(|| "under a former rule".into()),
        ];
        write!(f, "[{} {}]", self.family.kind(true), Vec::from_iter(parts.into_iter().flatten()).join(" "))
    }
}
