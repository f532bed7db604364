//! A program's actor types, gathered.

use std::{any::Any, sync::Arc};

use rustc_hash::FxHashMap;
use tidegate_proto::{
    ActorId, ActorType, FOR_MEMBER, HandlerSpec, JOINED, Kind, Live, Manifest, Part, Pool, Program, Purpose,
    Retention, SAFETY_BYTES_MAX, Span, inquiry::Shown, name_hash, topics,
};

use crate::{
    Actor, ActorDef, Catalogue, Directory, KindInfo, Layout, Message,
    actor::{AnyDef, UNANSWERED, World},
    directory::{actors_of, type_in, type_of},
    payload::{self, Format},
};

/// The runtime's own kinds.
const RESERVED: &[Kind] = &[UNANSWERED, JOINED, FOR_MEMBER[0], FOR_MEMBER[1], FOR_MEMBER[2], FOR_MEMBER[3]];
/// As for the cluster file's settings.
const RETAINED_FOR: std::ops::RangeInclusive<std::time::Duration> =
    crate::secs(1)..=crate::secs(366 * 24 * 3600);
const RETAINED_MIB_MIN: u32 = 4;

/// An app is inconsistent, or does not fit the cluster.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct AppError(String);

/// The actor types that a node can run.
#[derive(Clone, Default)]
#[must_use]
pub struct App {
    defs: FxHashMap<ActorType, Arc<dyn AnyDef>>,
    catalogue: Catalogue,
    resources: Vec<Arc<dyn Any + Send + Sync>>,
    /// By pattern.
    retentions: Vec<(String, Retention)>,
    version: Option<String>,
    starter: Option<(&'static str, &'static str)>,
    /// The first mistake, kept so that building an app can be one expression.
    mistake: Option<AppError>,
}

impl App {
    /// An app with no actor types.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds an actor type.
    pub fn actor<A: Actor>(mut self, def: ActorDef<A>) -> Self {
        let (info, kinds) = def.describe();
        let name = info.name;
        def.flaw().into_iter().for_each(|flaw| self.note(flaw));
        if let Some(other) =
            self.catalogue.actors.iter().find(|other| name_hash(other.name) == name_hash(name))
        {
            self.note(clash("actor types", other.name, name));
        }
        for (at, handler) in info.handlers.iter().enumerate() {
            if info.handlers[..at].iter().any(|earlier| earlier.kind == handler.kind) {
                self.note(format!("{name} has two handlers for {:?}; keep one", handler.kind));
            }
        }
        kinds.into_iter().for_each(|kind| self.add_kind(kind));
        self.catalogue.actors.push(info);
        self.defs.insert(type_of::<A>(), Arc::new(def));
        self
    }

    /// Lists a message that only endpoints or clients take, so that rules and tools know it.
    pub fn command<M: Message>(mut self) -> Self {
        self.add_kind(KindInfo::of::<M>(M::NAME));
        self
    }

    /// Shares a value with every handler, through [`Turn::resource`](crate::Turn::resource). It is not
    /// saved, and what a turn does to it is not undone, so it suits settings and read-only tables.
    pub fn provide<T: Send + Sync + 'static>(mut self, resource: T) -> Self {
        self.resources.retain(|earlier| !earlier.is::<T>());
        self.resources.push(Arc::new(resource));
        self
    }

    /// Has each shard keep the records of each topic that matches `pattern` for this long, and at most so many MiB of
    /// them, in place of what the cluster file says. In the pattern, `*` is any text. The first that matches counts.
    pub fn retain(mut self, pattern: &str, time: std::time::Duration, mib: u32) -> Self {
        if let Err(why) = topics::check_pattern(pattern) {
            self.note(why.to_string());
        } else if !RETAINED_FOR.contains(&time) || mib < RETAINED_MIB_MIN {
            self.note(format!(
                "retain {pattern:?} for 1 s to 366 days, and give it at least {RETAINED_MIB_MIN} MiB"
            ));
        } else {
            let time = Span::millis(time.as_millis() as i64);
            self.retentions.push((pattern.into(), Retention { time, bytes: u64::from(mib) << 20 }));
        }
        self
    }

    /// What `init` writes for this app: the entries that follow the nodes in the cluster file, and the rules
    /// file. Without this it lists three actors of each type, and no rules.
    pub fn starter(mut self, entries: &'static str, rules: &'static str) -> Self {
        self.starter = Some((entries, rules));
        self
    }

    /// Your program's own version, such as `env!("CARGO_PKG_VERSION")`. `status` shows it for each node.
    pub fn version(self, version: impl Into<String>) -> Self {
        Self { version: Some(version.into()), ..self }
    }

    /// With Tidegate's version and the start of the linker's build id, which differs for any change of code.
    fn build(&self) -> String {
        let own = self.version.as_ref().map(|version| format!("{version:.40} on ")).unwrap_or_default();
        let id: String =
            buildid::build_id().into_iter().flatten().take(4).map(|byte| format!("{byte:02x}")).collect();
        format!("{own}{} {id}", env!("CARGO_PKG_VERSION")).trim_end().into()
    }

    pub(crate) fn starter_files(&self) -> Option<(&'static str, &'static str)> {
        self.starter
    }

    /// The app's types, kinds and fields, by name.
    pub fn catalogue(&self) -> &Catalogue {
        &self.catalogue
    }

    /// Checks the app, and binds it to the cluster that it is to run in.
    pub fn program(&self, layout: &Layout) -> Result<Arc<dyn Program>, AppError> {
        if let Some(mistake) = &self.mistake {
            return Err(mistake.clone());
        }
        self.check_fits(layout.directory())?;
        let manifest = crate::shape::manifest(&self.catalogue, layout.cluster());
        if !manifest.is_small_enough() {
            return Err(AppError("the names of the app's actor types and messages take over 32 KiB".into()));
        }
        let mut handlers = FxHashMap::default();
        for actor in &self.catalogue.actors {
            let actor_type = ActorType(name_hash(actor.name));
            for handler in &actor.handlers {
                let part = if handler.safety { Part::Latch } else { Part::Body };
                let spec = HandlerSpec { part, budget: handler.budget.into() };
                handlers.insert((actor_type, Kind(name_hash(&handler.kind))), (spec, handler.bytes));
            }
        }
        let mut names = FxHashMap::<_, Vec<_>>::default();
        self.catalogue
            .kinds
            .iter()
            .for_each(|info| names.entry(info.rust_type).or_default().push(info.kind()));
        Ok(Arc::new(Bound {
            build: self.build(),
            retentions: self.retentions.clone(),
            manifest,
            handlers,
            spawnable: self
                .catalogue
                .actors
                .iter()
                .filter(|it| it.spawnable)
                .map(|it| ActorType(name_hash(it.name)))
                .collect(),
            kinds: self.catalogue.kinds.iter().map(|info| (info.kind(), info.clone())).collect(),
            world: Arc::new(World {
                directory: layout.directory().clone(),
                resources: self.resources.clone(),
                defs: self.defs.clone(),
                names,
            }),
        }))
    }

    fn check_fits(&self, directory: &Directory) -> Result<(), AppError> {
        let (cluster, known) = (directory.cluster(), &self.catalogue.actors);
        for (id, actor) in actors_of(cluster) {
            let name = type_in(&actor.name);
            let Some(info) = known.iter().find(|info| info.name == name) else {
                let known = known.iter().map(|info| info.name).collect::<Vec<_>>().join(", ");
                return Err(AppError(format!(
                    "the cluster has actors of type {name:?}, which this program lacks; it has: {known}"
                )));
            };
            if !info.declarable {
                return Err(AppError(format!(
                    "actors of type {name:?} can only be spawned; take them out of the cluster file"
                )));
            }
            if info.pool == Pool::Equipment && cluster.shards[id.shard.0 as usize].pool != Pool::Equipment {
                return Err(AppError(format!(
                    "{} takes safety messages; set `equipment = true` on the actors of type {name:?}",
                    actor.name
                )));
            }
        }
        Ok(())
    }

    fn add_kind(&mut self, new: KindInfo) {
        match self.catalogue.kind(new.kind()) {
            Some(old) if old.rust_type == new.rust_type && old.name == new.name => {}
            Some(old) => self.note(clash("messages", &old.name, &new.name)),
            None if RESERVED.contains(&new.kind()) => {
                self.note(format!("the name {:?} is reserved", new.name))
            }
            None => self.catalogue.kinds.push(new),
        }
    }

    fn note(&mut self, mistake: String) {
        self.mistake.get_or_insert(AppError(mistake));
    }
}

fn clash(what: &str, first: &str, second: &str) -> String {
    if first == second {
        format!("two {what} are named {first:?}; rename one")
    } else {
        format!("the {what} {first:?} and {second:?} have the same hash; rename one")
    }
}

/// An app in a cluster, with its types erased.
struct Bound {
    build: String,
    manifest: Manifest,
    handlers: FxHashMap<(ActorType, Kind), (HandlerSpec, usize)>,
    kinds: FxHashMap<Kind, KindInfo>,
    spawnable: Vec<ActorType>,
    retentions: Vec<(String, Retention)>,
    world: Arc<World>,
}

impl Program for Bound {
    fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    fn is_answer(&self, payload: &[u8]) -> bool {
        crate::payload::thread(payload).and_then(crate::payload::Thread::answered).is_some()
    }

    fn retentions(&self) -> &[(String, Retention)] {
        &self.retentions
    }

    fn build(&self) -> &str {
        &self.build
    }

    fn kind_name(&self, kind: Kind) -> Option<&str> {
        let reserved =
            RESERVED.iter().position(|&own| own == kind).map(|at| ["unanswered", "joined", "broadcast"][at]);
        self.kinds.get(&kind).map(|info| &*info.name).or(reserved)
    }

    fn show(&self, kind: Kind, payload: &[u8]) -> Option<Shown> {
        let typed =
            self.kinds.get(&kind).and_then(|info| Some((info.name.clone(), info.to_json(payload).ok()?)));
        let (kind, json) =
            typed.or_else(|| payload::json(payload).map(|(kind, json)| (kind, json.get().into())))?;
        Some(Shown { kind, json: Some(json) })
    }

    fn was_readable(&self, part: Part, saved: &[u8]) -> bool {
        crate::actor::mark_of(part, saved).is_some_and(|(version, mark)| {
            let purpose = Purpose::State { part, version };
            self.manifest.forms().any(|form| (form.purpose, form.fingerprint) == (purpose, mark))
        })
    }

    fn takes_timer(&self, actor_type: ActorType, kind: Kind) -> bool {
        RESERVED.contains(&kind) || self.handlers.contains_key(&(actor_type, kind))
    }

    fn handler(&self, actor_type: ActorType, kind: Kind) -> Option<HandlerSpec> {
        self.handlers.get(&(actor_type, kind)).map(|&(spec, _)| spec)
    }

    fn may_spawn(&self, actor_type: ActorType) -> bool {
        self.spawnable.contains(&actor_type)
    }

    fn byte_budget(&self, actor_type: ActorType, kind: Kind) -> usize {
        self.handlers
            .get(&(actor_type, kind))
            .map_or(tidegate_proto::BYTE_BUDGET_DEFAULT, |&(_, bytes)| bytes)
    }

    /// Only JSON can come under one name of a type and mean another. A large one fails its turn instead.
    fn true_kind(&self, kind: Kind, payload: &[u8]) -> Kind {
        if Format::of(payload) != Format::Json || payload.len() > SAFETY_BYTES_MAX {
            return kind;
        }
        let info = self.kinds.get(&kind).filter(|info| self.world.names[&info.rust_type].len() > 1);
        let own = info.and_then(|info| std::panic::catch_unwind(|| (info.own_kind)(payload)).ok()?);
        own.filter(|own| self.kinds.contains_key(own)).unwrap_or(kind)
    }

    fn field(&self, kind: Kind, field: &str, payload: &[u8]) -> Option<String> {
        // This runs outside any turn, where a user's `Deserialize` must not take the node down.
        let info = self.kinds.get(&kind)?;
        std::panic::catch_unwind(|| info.key(payload, field)).ok()?
    }

    fn is_resume_for(&self, resume: (Kind, &[u8]), stop: (Kind, &[u8])) -> bool {
        let read = |(kind, payload): (Kind, &[u8])| {
            let shown = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| self.show(kind, payload)));
            serde_json::from_str(&shown.ok()??.json?).ok()
        };
        let [of_resume, of_stop] =
            [resume.0, stop.0].map(|kind| self.kinds.get(&kind).map(|it| it.rust_type));
        let are_variants = of_resume.is_some() && of_resume == of_stop;
        read(stop).is_some_and(|stop| crate::resumes::is_for(read(resume).as_ref(), &stop, are_variants))
    }

    fn load(
        &self,
        actor: ActorId,
        actor_type: ActorType,
        part: Part,
        saved: &[u8],
    ) -> Result<Box<dyn Live>, String> {
        let def = self.world.defs.get(&actor_type).ok_or("this program lacks the actor's type")?;
        def.clone().load(self.world.clone(), actor, part, saved)
    }
}
