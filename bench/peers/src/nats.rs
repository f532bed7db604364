//! Three replicated streams, one led by each server, with de-duplication and explicit acknowledgements.

use std::{fs, process::Command, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use async_nats::jetstream::{
    self, Context,
    consumer::{AckPolicy, push},
    message::PublishMessage,
    stream::{self, StorageType},
};
use futures::StreamExt;
use tokio::{runtime, sync::mpsc, task::JoinSet};

use crate::{
    load::{HOLD, Load},
    servers::{Servers, once_ready},
};

const SERVERS: u16 = 3;

pub fn run(servers: &mut Servers, load: &Arc<Load>, on_disk: bool) -> Result<(f64, f64)> {
    (0..SERVERS).try_for_each(|index| start(servers, index))?;
    let runtime = runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let mut tasks = JoinSet::new();
    for index in 0..SERVERS {
        let connect = async || -> Result<Context> {
            Ok(jetstream::new(async_nats::connect(format!("127.0.0.1:{}", servers.port(index))).await?))
        };
        let prepare = async || -> Result<_> {
            let (context, has_workers) = (connect().await?, load.work.readers.is_none());
            Ok((connect().await?, prepare_stream(&context, index, on_disk, has_workers).await?))
        };
        let (context, messages) = once_ready(|| runtime.block_on(prepare()))?;
        let (pending, acks) = mpsc::unbounded_channel();
        tasks.spawn_on(send(context, load.clone(), index, pending), runtime.handle());
        tasks.spawn_on(await_acks(acks, load.clone()), runtime.handle());
        if let Some(messages) = messages {
            tasks.spawn_on(receive(messages, load.clone()), runtime.handle());
        }
        for _ in 0..load.work.readers.unwrap_or(0) {
            tasks.spawn_on(read(runtime.block_on(connect())?, index, load.clone()), runtime.handle());
        }
    }
    let cores = servers.measure(load)?;
    // An overloaded server times out, which is a result too.
    while let Some(ended) = tasks.try_join_next() {
        if let Err(error) = ended? {
            eprintln!("a client gave up: {error:#}");
        }
    }
    Ok(cores)
}

fn start(servers: &mut Servers, index: u16) -> Result<()> {
    let route = |index| format!("127.0.0.1:{}", servers.port(SERVERS + index));
    let routes: Vec<_> = (0..SERVERS).map(|index| format!("\"nats://{}\"", route(index))).collect();
    let (home, port, own, routes) = (servers.home()?, servers.port(index), route(index), routes.join(","));
    let settings = format!(
        "server_name: server{index}\nlisten: \"127.0.0.1:{port}\"\n\
         jetstream {{ store_dir: \".\", sync_interval: always }}\n\
         cluster {{ name: peers, listen: \"{own}\", routes: [{routes}] }}\n"
    );
    fs::write(home.join("nats.conf"), settings)?;
    servers.start(&home, Command::new("nats-server").args(["-c", "nats.conf"]).env("GOGC", "400"))
}

/// Makes a stream and perhaps its workers' consumer, both led by the server that their clients talk to.
async fn prepare_stream(
    context: &Context,
    index: u16,
    on_disk: bool,
    has_workers: bool,
) -> Result<Option<push::Messages>> {
    let name = format!("plain{index}");
    let settings = stream::Config {
        name: name.clone(),
        num_replicas: SERVERS.into(),
        storage: if on_disk { StorageType::File } else { StorageType::Memory },
        duplicate_window: Duration::from_secs(30),
        ..Default::default()
    };
    let stream = context.get_or_create_stream(settings).await?;
    let settings = push::Config {
        durable_name: Some("actors".into()),
        deliver_subject: format!("deliver{index}"),
        ack_policy: AckPolicy::Explicit,
        max_ack_pending: 1 << 20,
        ..Default::default()
    };
    let consumer =
        if has_workers { Some(stream.get_or_create_consumer("actors", settings).await?) } else { None };
    let server = format!("server{index}");
    let mut led = vec![(&stream.cached_info().cluster, format!("STREAM.LEADER.STEPDOWN.{name}"))];
    led.extend(
        consumer
            .iter()
            .map(|it| (&it.cached_info().cluster, format!("CONSUMER.LEADER.STEPDOWN.{name}.actors"))),
    );
    for (cluster, subject) in led {
        let leads = cluster.as_ref().is_some_and(|cluster| cluster.leader.as_ref() == Some(&server));
        if !leads {
            // Before 2.11 no successor can be named, so this is repeated until the right one wins.
            context.client().request(format!("$JS.API.{subject}"), "".into()).await?;
        }
        ensure!(leads, "{server} does not lead {name} yet");
    }
    let Some(consumer) = consumer else { return Ok(None) };
    Ok(Some(consumer.messages().await?))
}

/// With its message's number.
type Ack = (u32, jetstream::context::PublishAckFuture);

async fn send(context: Context, load: Arc<Load>, index: u16, acks: mpsc::UnboundedSender<Ack>) -> Result<()> {
    let (subject, mut next) = (async_nats::Subject::from(format!("plain{index}")), 0);
    while !load.is_over() {
        for message in load.take_due(&mut next, index.into(), SERVERS.into()) {
            let publish = PublishMessage::build().payload(message.payload().into());
            let ack =
                context.send_publish(subject.clone(), publish.message_id(message.number.to_string())).await?;
            ensure!(acks.send((message.number, ack)).is_ok(), "an earlier message was not acknowledged");
        }
        tokio::time::sleep(HOLD).await;
    }
    Ok(())
}

async fn await_acks(mut acks: mpsc::UnboundedReceiver<Ack>, load: Arc<Load>) -> Result<()> {
    while let Some((number, ack)) = acks.recv().await {
        ack.await?;
        if load.work.readers == Some(0) {
            load.note_handled(number);
        }
    }
    Ok(())
}

/// An ordered consumer is the cheapest reader: like Tidegate's, it keeps its own place and acknowledges nothing.
async fn read(context: Context, index: u16, load: Arc<Load>) -> Result<()> {
    let settings =
        push::OrderedConfig { deliver_subject: context.client().new_inbox(), ..Default::default() };
    let consumer = context.get_stream(format!("plain{index}")).await?.create_consumer(settings).await?;
    let mut messages = consumer.messages().await?;
    while let Some(message) = messages.next().await {
        load.handle(&message?.payload);
    }
    Ok(())
}

async fn receive(mut messages: push::Messages, load: Arc<Load>) -> Result<()> {
    while let Some(message) = messages.next().await {
        let message = message?;
        load.handle(&message.payload);
        message.ack().await.map_err(anyhow::Error::from_boxed)?;
    }
    Ok(())
}
