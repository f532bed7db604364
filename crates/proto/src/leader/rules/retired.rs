//! A machine that the layout has retired can never leave a shared interlock, though it may still stand in the lane. So
//! it keeps its place until an operator releases the rule.

use rustc_hash::FxHashSet;

use crate::{
    Cluster,
    leader::context::Context,
    name_hash,
    observe::Trouble,
    rules::{Cell, CellKey, Form, Key, key_of_actor},
    state::{Op, State},
};

const HOLDER_RETIRED: Trouble = Trouble::condition(
    "holder_retired",
    "make sure that the machine is out of the way, then run `tidegate release RULE`",
);

/// Each cell that a retired actor holds, with its rule's name, and as it would be without them.
fn held_cells<'a>(state: &'a State, cluster: &Cluster) -> Vec<(&'a str, CellKey, Option<Cell>)> {
    let is_by_actor =
        |form: &Form| matches!(form, Form::Interlock { paired_by: Key::Target | Key::Sender, .. });
    let rules = state.added.rulebook.pages().values().map(|page| &page.rule);
    let rules = rules.filter(|_| !cluster.changes.retired.is_empty());
    let rules = Vec::from_iter(
        rules.filter(|it| it.is_shared() && is_by_actor(&it.form) && state.cells.binds(it.id)),
    );
    if rules.is_empty() {
        return Vec::new();
    }
    let retired = cluster.changes.retired.keys().filter(|&&actor| cluster.is_retired(actor));
    let retired = FxHashSet::from_iter(retired.map(|&actor| key_of_actor(actor)));
    let freed = |(key, cell): (&CellKey, &Cell)| {
        let rule = rules.iter().find(|rule| rule.id == key.rule)?;
        let rest = cell.without_holders(|holder| retired.contains(holder))?;
        Some((&*rule.name, key.clone(), Some(rest).filter(Cell::is_closed)))
    };
    state.cells.iter().filter_map(freed).collect()
}

/// The rules of a keeper that retired actors hold. Only a new term brings further retirements.
#[derive(Default)]
pub(super) struct RetiredHolders(Vec<String>);

impl RetiredHolders {
    pub(super) fn find(cx: &Context) -> Self {
        let mut names =
            Vec::from_iter(held_cells(cx.state(), cx.host.cluster).into_iter().map(|it| it.0.to_owned()));
        names.sort_unstable();
        names.dedup();
        Self(names)
    }

    pub(super) fn rules(&self) -> &[String] {
        &self.0
    }

    pub(super) fn report(&self, cx: &mut Context) {
        for rule in &self.0 {
            cx.host.report_trouble(
                HOLDER_RETIRED,
                format_args!("{rule} is held by an actor that has been retired"),
            );
        }
    }

    /// True if it has freed places in the rule whose name has this hash.
    pub(super) fn release(&mut self, cx: &mut Context, name: u32) -> bool {
        let named = held_cells(cx.state(), cx.host.cluster).into_iter().filter(|it| name_hash(it.0) == name);
        Vec::from_iter(named.map(|(_, key, cell)| Op::Cell { key, cell }))
            .into_iter()
            .for_each(|op| cx.log.record(op));
        self.0.extract_if(.., |rule| name_hash(rule) == name).count() > 0
    }
}
