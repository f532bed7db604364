//! Three replicated streams, one led by each server, with de-duplication.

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

pub fn run(
    servers: &mut Servers,
    load: &Arc<Load>,
    storage: StorageType,
    reading: AckPolicy,
) -> Result<(f64, f64)> {
    (0..SERVERS).try_for_each(|index| start(servers, index))?;
    let runtime = runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let mut tasks = JoinSet::new();
    for index in 0..SERVERS {
        let connect = async || -> Result<Context> {
            Ok(jetstream::new(async_nats::connect(format!("127.0.0.1:{}", servers.port(index))).await?))
        };
        let prepare = async || -> Result<_> {
            let messages = subscribe(&connect().await?, index, storage, reading).await?;
            Ok((connect().await?, messages))
        };
        let (context, messages) = once_ready(|| runtime.block_on(prepare()))?;
        let (pending, acks) = mpsc::unbounded_channel();
        tasks.spawn_on(send(context, load.clone(), index, pending), runtime.handle());
        tasks.spawn_on(await_acks(acks), runtime.handle());
        tasks.spawn_on(receive(messages, load.clone(), reading), runtime.handle());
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

/// Makes a stream and its consumer, both led by the server that their clients talk to.
async fn subscribe(
    context: &Context,
    index: u16,
    storage: StorageType,
    reading: AckPolicy,
) -> Result<push::Messages> {
    let name = format!("plain{index}");
    let settings = stream::Config {
        name: name.clone(),
        num_replicas: SERVERS.into(),
        storage,
        duplicate_window: Duration::from_secs(30),
        ..Default::default()
    };
    let stream = context.get_or_create_stream(settings).await?;
    let is_acknowledged = reading != AckPolicy::None;
    let settings = push::Config {
        durable_name: Some("actors".into()),
        deliver_subject: format!("deliver{index}"),
        ack_policy: reading,
        max_ack_pending: if is_acknowledged { 1 << 20 } else { 0 },
        // A reader that keeps its own place needs no synced copy of it.
        memory_storage: !is_acknowledged,
        num_replicas: usize::from(!is_acknowledged),
        ..Default::default()
    };
    let consumer = stream.get_or_create_consumer("actors", settings).await?;
    let server = format!("server{index}");
    let leaders = [
        (&stream.cached_info().cluster, format!("STREAM.LEADER.STEPDOWN.{name}")),
        (&consumer.cached_info().cluster, format!("CONSUMER.LEADER.STEPDOWN.{name}.actors")),
    ];
    // A consumer with one replica cannot step down.
    for (cluster, subject) in leaders.into_iter().take(if is_acknowledged { 2 } else { 1 }) {
        let leads = cluster.as_ref().is_some_and(|cluster| cluster.leader.as_ref() == Some(&server));
        if !leads {
            let wish = format!(r#"{{"placement":{{"preferred":"{server}"}}}}"#);
            context.client().request(format!("$JS.API.{subject}"), wish.into()).await?;
        }
        ensure!(leads, "{server} does not lead {name} yet");
    }
    Ok(consumer.messages().await?)
}

type Ack = jetstream::context::PublishAckFuture;

async fn send(context: Context, load: Arc<Load>, index: u16, acks: mpsc::UnboundedSender<Ack>) -> Result<()> {
    let (subject, mut next) = (async_nats::Subject::from(format!("plain{index}")), 0);
    while !load.is_over() {
        for message in load.take_due(&mut next, index.into(), SERVERS.into()) {
            let publish = PublishMessage::build().payload(message.payload().to_vec().into());
            let ack =
                context.send_publish(subject.clone(), publish.message_id(message.number.to_string())).await?;
            ensure!(acks.send(ack).is_ok(), "an earlier message was not acknowledged");
        }
        tokio::time::sleep(HOLD).await;
    }
    Ok(())
}

async fn await_acks(mut acks: mpsc::UnboundedReceiver<Ack>) -> Result<()> {
    while let Some(ack) = acks.recv().await {
        ack.await?;
    }
    Ok(())
}

async fn receive(mut messages: push::Messages, load: Arc<Load>, reading: AckPolicy) -> Result<()> {
    while let Some(message) = messages.next().await {
        let message = message?;
        load.handle(&message.payload);
        if reading != AckPolicy::None {
            message.ack().await.map_err(anyhow::Error::from_boxed)?;
        }
    }
    Ok(())
}
