//! What carts and operators change: memberships, parkings, the files, keys and disks.

use tidegate::{ActorId, Span, prelude::*};
use tidegate_node::layout::{Amendment, Version};
use tidegate_proto::{
    Grant, Order, Peer,
    inquiry::{Finding, Query},
};
use tidegate_sim::{DiskImage, World};

use super::{
    cast::{Do, Scope, Task},
    draw::{Change, DYNAMIC_SETS, HOMES, KEYS, MOTORS, Pairing, Route, cart_entry, pick},
    record::{NEVER, Sender, Stay},
    steps::Trial,
};

impl Trial {
    pub(super) fn change(&mut self) {
        if let Some(&change) = self.rng.choice(&self.terminal.draw.changes) {
            let cart = self.some_cart();
            self.make(change, cart);
        }
    }

    pub(super) fn some_cart(&mut self) -> u32 {
        let any = self.rng.u32(..self.terminal.carts);
        if self.rng.u8(..3) == 0 { any } else { self.terminal.draw.subject }
    }

    pub(super) fn make(&mut self, change: Change, cart: u32) {
        let [set, other] = if self.rng.u8(..4) == 0 { ["berth", "yard"] } else { DYNAMIC_SETS };
        match change {
            _ if self.terminal.record.is_retired(cart) => {}
            Change::Join => self.cross(cart, Some(set), None),
            Change::Leave if self.terminal.record.open_stay(cart, set).is_some() => {
                self.cross(cart, None, Some(set))
            }
            Change::Cross if self.terminal.record.open_stay(cart, set).is_some() => {
                self.cross(cart, Some(other), Some(set));
            }
            Change::Leave | Change::Cross => self.cross(cart, Some(set), None),
            Change::Park if self.parked.contains_key(&cart) => _ = self.unpark(cart),
            Change::Park => _ = self.park(cart),
            Change::Restore => self.back_up_or_restore(),
            Change::Revoke => self.revoke(),
            Change::Displace => {
                self.terminal.remark(format!("a second gateway of cart {cart} starts"));
                self.replace_gateway(cart, false);
            }
            // `apply` takes one change at a time.
            _ if !self.is_applied() => {}
            Change::Add => self.add(),
            Change::Move => self.move_to_or_from_quay(cart),
            Change::Retire if cart == self.terminal.draw.raiser => {}
            Change::Retire => self.retire(cart),
            Change::RetireRaiser => self.retire_raiser(),
            Change::Endpoint => self.add_endpoint(cart),
            Change::Edit => {
                let pairing =
                    pick(&mut self.rng, &[Pairing::None, Pairing::Plain, Pairing::Sender, Pairing::Field]);
                self.edit(pairing);
            }
        }
    }

    fn cross(&mut self, cart: u32, join: Option<&str>, leave: Option<&str>) {
        let (now, record) = (self.terminal.now(), &mut self.terminal.record);
        let left = record.stays.iter_mut().filter(|it| it.cart == cart && Some(&*it.set) == leave);
        left.for_each(|it| it.left = it.left.min(now));
        let stay = record.stays.len();
        record.stays.extend(join.map(|set| Stay::new(cart, set, now, NEVER)));
        let asked = [join.map(|set| format!("join the {set}")), leave.map(|set| format!("leave the {set}"))];
        self.terminal.remark(format!(
            "cart {cart} is to {}",
            Vec::from_iter(asked.into_iter().flatten()).join(" and ")
        ));
        let task = Task::Cross { join: join.map(|set| (set.into(), stay)), leave: leave.map(Into::into) };
        self.terminal.ask(cart, &Do(task));
    }

    fn order(&mut self, cart: u32, order: impl FnOnce(u32) -> Order) {
        if let Some(ActorId { shard, slot }) = self.terminal.actor(cart) {
            self.terminal
                .world
                .with_client(self.terminal.foreman, |it, now| it.order(now, shard, order(slot)));
            self.terminal.run(millis(20));
        }
    }

    /// Its mark, if it is parked. `None` if its shard's leader does not say.
    fn parking(&mut self, cart: u32) -> Option<Option<u64>> {
        let ActorId { shard, slot } = self.terminal.actor(cart)?;
        let Finding::Fleet(all) = self.terminal.inquire(shard, Query::Fleet)? else {
            panic!("that is no fleet")
        };
        all.iter().find(|it| it.slot == slot).map(|it| it.parking)
    }

    /// Whether that is known to have counted. No resume ends the stop until the cart is unparked.
    fn park(&mut self, cart: u32) -> bool {
        // The simulator has nothing beside the data in which a restore could find the parking.
        self.backup = None;
        self.terminal.remark(format!("cart {cart} is to be parked"));
        self.order(cart, Order::Park);
        let is_parked = self.parking(cart).flatten().is_some();
        if is_parked && !self.parked.contains_key(&cart) {
            let stop = self.terminal.note_default_stop(Scope::Cart(cart), "it is parked");
            self.terminal.record.calls[stop].given = NEVER;
            self.parked.insert(cart, stop);
        }
        is_parked
    }

    /// Whether it is known not to be parked.
    pub(super) fn unpark(&mut self, cart: u32) -> bool {
        let Some(parking) = self.parking(cart) else { return false };
        let Some(mark) = parking else { return true };
        self.terminal.remark(format!("cart {cart} is to be unparked"));
        if let Some(stop) = self.parked.remove(&cart) {
            self.terminal.record.calls[stop].given = self.terminal.now();
        }
        self.order(cart, |slot| Order::Unpark { slot, mark });
        self.parking(cart) == Some(None)
    }

    fn add(&mut self) {
        let (cart, asked) = (self.terminal.carts, self.terminal.now());
        let (home, set) = (pick(&mut self.rng, &HOMES), pick(&mut self.rng, &["quay", "yard"]));
        // A set that has become empty cannot get members again.
        let has_quay = self.terminal.record.stays.iter().any(|it| it.set == "quay" && it.left == NEVER);
        let sets = ["terminal", if has_quay { set } else { "yard" }];
        self.terminal.remark(format!("apply adds cart {cart} on node {home} to {sets:?}"));
        self.terminal.note_default_stop(Scope::Cart(cart), "it is new");
        self.apply(&(cart_entry(home, &sets) + MOTORS));
        let now = self.terminal.now();
        self.terminal.record.stays.extend(sets.map(|set| Stay::new(cart, set, asked, now)));
        self.terminal.record.births.insert(cart, NEVER);
        self.terminal.carts += 1;
        self.terminal.start_gateway(cart, &format!("motor/{cart}"));
    }

    fn move_to_or_from_quay(&mut self, cart: u32) {
        let members = self.terminal.record.stays.iter().filter(|it| it.set == "quay" && it.left == NEVER);
        // A set that has become empty cannot get members again.
        if members.map(|it| it.cart).eq([cart]) || !self.park(cart) {
            return;
        }
        let asked = self.terminal.now();
        let leaves = self.terminal.record.open_stay(cart, "quay").map(|it| it.left = asked).is_some();
        self.terminal
            .remark(format!("apply moves cart {cart} {} the quay", if leaves { "out of" } else { "into" }));
        let key = if leaves { "without" } else { "members" };
        self.apply(&format!("[[set]]\nname = 'quay'\n{key} = ['cart/{cart}']\n"));
        let (now, stays) = (self.terminal.now(), &mut self.terminal.record.stays);
        match stays.iter_mut().rfind(|it| it.cart == cart && it.set == "quay") {
            Some(stay) if leaves => stay.gone = now,
            _ => stays.push(Stay::new(cart, "quay", asked, now)),
        }
        self.terminal.run(secs(2));
        self.unpark(cart);
    }

    fn retire_raiser(&mut self) {
        let (cart, record) = (self.terminal.draw.raiser, &self.terminal.record);
        let has_joined = record.stays.iter().any(|it| it.cart == cart && it.is_dynamic());
        // Carts 0 and 2 may witness an empty set's stop.
        if cart % 2 == 1 && !has_joined && !record.is_retired(cart) {
            self.retire(cart);
        }
    }

    fn retire(&mut self, cart: u32) {
        if !self.park(cart) {
            return;
        }
        let (sender, now) = (Sender::Cart(cart, Route::Turn), self.terminal.now());
        self.terminal.remark(format!("apply retires cart {cart}"));
        self.terminal.silence(sender);
        self.terminal.record.ended.push((sender, now));
        self.terminal
            .record
            .stays
            .iter_mut()
            .filter(|it| it.cart == cart)
            .for_each(|it| it.left = it.left.min(now));
        self.apply(&format!("[[retired]]\nactors = ['cart/{cart}']\n"));
    }

    fn add_endpoint(&mut self, cart: u32) {
        let name = format!("boom-{cart}");
        if !self.terminal.file.contains(&name) {
            self.terminal.remark(format!("apply gives cart {cart} a second endpoint"));
            self.apply(&format!("[[endpoint]]\nname = '{name}'\nfrom = ['cart/{cart}']\n"));
            self.terminal.start_gateway(cart, &name);
        }
    }

    pub(super) fn edit(&mut self, pairing: Pairing) {
        if pairing == self.terminal.pairing {
            return;
        }
        self.terminal.remark(format!("apply changes the pairing to {pairing:?}"));
        let (began, old) = (self.terminal.now(), self.terminal.record.pairings.len() - 1);
        self.terminal.pairing = pairing;
        self.terminal.record.pairings.push((pairing, began..NEVER));
        self.apply("");
        self.finish_applying();
        self.terminal.record.pairings[old].1.end = self.terminal.now();
        self.terminal.record.unrest.push(began..self.terminal.now());
        self.terminal.record.unrest.sort_by_key(|it| it.start);
    }

    /// The newest version that a running node has.
    fn agreed(&self) -> Option<Version> {
        let world = &self.terminal.world;
        world.nodes().filter_map(|it| world.registrar(it)?.stored().agreed.clone()).max_by_key(Version::id)
    }

    /// Whether every node runs, and has finished the latest change.
    fn is_applied(&self) -> bool {
        let world = &self.terminal.world;
        let mut stances = world.nodes().map(|it| Some(world.registrar(it)?.stance()));
        self.agreed().is_some_and(|agreed| {
            agreed.second_step().is_none()
                && stances.all(|it| it.is_some_and(|it| it.agreed == Some(agreed.id()) && it.has_taken_rules))
        })
    }

    pub(super) fn finish_applying(&mut self) {
        let began = self.terminal.now();
        while !self.is_applied() {
            assert!(self.terminal.now() - began < Span::secs(60), "a change of the layout never finishes");
            self.terminal.run(millis(50));
        }
    }

    /// Runs the command with these further entries until its first version is agreed. The nodes finish by themselves.
    fn apply(&mut self, entries: &str) {
        let (began, unrest) = (self.terminal.now(), self.terminal.record.unrest.len());
        self.terminal.file += entries;
        let files = self.terminal.deployment(&self.terminal.file, self.terminal.pairing).version();
        let parent = self.agreed().unwrap();
        assert_eq!(files.obstacle_after(&parent), None);
        let version = files.steps_from(&parent).unwrap()[0].applied_to(&parent);
        while !(self.pin(&parent, &version) && self.offer(&parent, &version)) {
            assert!(self.terminal.now() - began < Span::secs(90), "a change of the layout is never agreed");
            self.terminal.run(millis(500));
        }
        // New actors start 1.5 s after the second version.
        self.terminal.record.unrest.insert(unrest, began..self.terminal.now() + Span::secs(2));
        self.backup = None;
    }

    fn pin(&mut self, parent: &Version, next: &Version) -> bool {
        let version = parent.id().number;
        next.head().to_be_pinned().into_iter().all(|actor| {
            self.order(self.terminal.cart_at(actor), |slot| Order::Pin { slot, version });
            let pinned = self.terminal.inquire(actor.shard, Query::Pinned(version));
            matches!(pinned, Some(Finding::Pinned(all)) if all.contains(&actor.slot))
        })
    }

    fn offer(&mut self, parent: &Version, next: &Version) -> bool {
        let world = &mut self.terminal.world;
        let client = world.add_client(Grant::everything());
        let amendment =
            Amendment::new(world.local_now(Peer::Client(client)), client.0, parent.clone(), next.clone());
        world.send_on_errand(client, amendment);
        let is_agreed = |world: &World| {
            let mut stances = world.nodes().filter_map(|it| Some(world.registrar(it)?.stance()));
            stances.any(|it| it.agreed.is_some_and(|it| it.number >= next.id().number))
        };
        let is_agreed = (0..300).any(|_| {
            self.terminal.run(millis(10));
            is_agreed(&self.terminal.world)
        });
        self.terminal.world.kill(Peer::Client(client));
        is_agreed
    }

    fn revoke(&mut self) {
        let key = self.rng.usize(1..KEYS.len());
        let sender = Sender::Key(key);
        if self.terminal.record.ended_at(sender) != NEVER || !self.is_applied() {
            return;
        }
        self.terminal.remark(format!("{} is revoked", KEYS[key]));
        self.terminal.silence(sender);
        self.terminal.record.ended.push((sender, self.terminal.now()));
        for node in self.terminal.world.nodes() {
            self.terminal.world.with_registrar(node, |it, now| it.revoke(now, &[KEYS[key].into()].into()));
        }
        self.terminal.run(millis(200));
        self.backup = None;
    }

    fn back_up_or_restore(&mut self) {
        let now = self.terminal.now();
        if now < self.nodes_fail_until + Span::secs(2) || !self.is_applied() {
            return;
        }
        let Some((taken, backup)) = self.backup.take() else { return self.back_up() };
        let terminal = &mut self.terminal;
        terminal.remark("the backup is restored, and all clients start again".into());
        let layouts = Vec::from_iter(terminal.world.nodes().map(|it| terminal.world.copy_disk(it).layout));
        terminal.world.restore(&backup);
        for (node, layout) in terminal.world.nodes().zip(layouts) {
            terminal.world.replace_disk(node, DiskImage { layout, ..terminal.world.copy_disk(node) });
            terminal.world.restart(node);
        }
        terminal.restart_clients();
        let forgotten = terminal.record.stays.iter_mut().filter(|it| it.confirmed > taken);
        forgotten.for_each(|it| it.left = it.left.min(now));
        terminal.record.restores.push(taken..now);
        terminal.record.unrest.push(now..now + Span::secs(1));
        terminal.stop_dynamic_sets("it is restored");
        (0..terminal.carts).for_each(|it| _ = terminal.note_default_stop(Scope::Cart(it), "it is restored"));
        self.nodes_fail_until = now + Span::secs(2);
    }

    fn back_up(&mut self) {
        self.terminal.remark("a backup begins".into());
        let (began, (client, backup)) =
            (self.terminal.now(), self.terminal.world.begin_backup(Grant::everything()));
        while !backup.borrow().is_whole && self.terminal.now() < began + Span::secs(3) {
            self.terminal.run(millis(20));
        }
        self.terminal.world.kill(Peer::Client(client));
        self.backup = Some((began, backup.take())).filter(|it| it.1.is_whole);
    }
}
