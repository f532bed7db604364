//! A small HTTP server on a thread of its own.

use std::{
    collections::VecDeque,
    net::{IpAddr, Shutdown, SocketAddr, TcpListener, TcpStream},
    os::fd::AsFd,
    thread,
};

use axum::{
    Router,
    extract::Request,
    http::{StatusCode, header, uri::Authority},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    serve::Listener,
};
use futures_lite::FutureExt;

use crate::Error;

/// Connections need no key, and must not use up the files that the node needs for its disk.
const CONNECTIONS_MAX: usize = 64;

/// A server that runs until this is dropped.
#[derive(Debug)]
#[must_use = "the server stops when this is dropped"]
pub struct Server {
    address: SocketAddr,
    pub(super) path: String,
    running: async_channel::Sender<()>,
    thread: thread::JoinHandle<()>,
}

impl Server {
    pub(super) fn start(name: &str, address: SocketAddr, mut routes: Router) -> Result<Self, Error> {
        if address.ip().is_loopback() {
            routes = routes.layer(middleware::from_fn(only_local_names));
        }
        let start = || {
            let listener = TcpListener::bind(address)?;
            listener.set_nonblocking(true)?;
            let (address, (running, stopped)) = (listener.local_addr()?, async_channel::bounded(1));
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
            let listener = Door { listener, connections: Connections::default() };
            let serve = async move { _ = axum::serve(listener, routes).await };
            let stop = async move { _ = stopped.recv().await };
            let thread =
                thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(serve.or(stop)))?;
            Ok(Self { address, path: "/".into(), running, thread })
        };
        start().map_err(|cause| Error::Serve { address, cause })
    }

    /// Unlike a drop, it returns only once the address is free.
    pub(crate) fn stop(self) {
        drop(self.running);
        _ = self.thread.join();
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The path of its first page, with a `/` at each end. That of the live page is a secret.
    pub fn path(&self) -> &str {
        &self.path
    }
}

struct Door {
    listener: tokio::net::TcpListener,
    connections: Connections,
}

impl Listener for Door {
    type Io = tokio::net::TcpStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        // A connection that has ended keeps its file until its task has run, and accepting must not outrun that.
        tokio::task::yield_now().await;
        let (stream, from) = Listener::accept(&mut self.listener).await;
        self.connections.admit(&stream);
        (stream, from)
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}

/// A second handle on each open connection, the oldest first.
#[derive(Default)]
struct Connections(VecDeque<TcpStream>);

impl Connections {
    /// The oldest makes way, so that idle ones cannot keep a scraper out.
    fn admit(&mut self, stream: &impl AsFd) {
        let is_open = |stream: &TcpStream| match stream.peek(&mut [0]) {
            Ok(bytes) => bytes > 0,
            Err(error) => error.kind() == std::io::ErrorKind::WouldBlock,
        };
        self.0.retain(is_open);
        self.0.extend(stream.as_fd().try_clone_to_owned().map(TcpStream::from));
        if self.0.len() > CONNECTIONS_MAX {
            _ = self.0.pop_front().map(|oldest| oldest.shutdown(Shutdown::Both));
        }
    }
}

/// Else a web page could read from loopback, by pointing a name of its own there.
async fn only_local_names(request: Request, next: Next) -> Response {
    let is_local =
        |host: &str| host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    let host = request.headers().get(header::HOST).map(|host| Authority::try_from(host.as_bytes()));
    if host.is_none_or(|host| host.is_ok_and(|host| is_local(host.host()))) {
        next.run(request).await
    } else {
        (StatusCode::FORBIDDEN, "on loopback, ask for `localhost` or an IP address\n").into_response()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    fn connections_that_have_ended_are_closed_as_fast_as_others_are_accepted() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            (0..100).for_each(|_| drop(TcpStream::connect(address).unwrap()));
            let (mut door, open) =
                (Door { listener, connections: Connections::default() }, std::sync::Arc::new(()));
            for _ in 0..100 {
                let ((stream, _), held) = (door.accept().await, open.clone());
                tokio::spawn(async move { (stream.readable().await.is_ok(), drop(held)) });
                assert!(std::sync::Arc::strong_count(&open) < 20);
            }
        });
    }

    #[test]
    fn idle_connections_are_closed_to_make_room_and_keep_nobody_out() {
        let routes = Router::new().route("/", axum::routing::get(async || "hello"));
        let server = Server::start("test", ([127, 0, 0, 1], 0).into(), routes).unwrap();
        let connect = |_| {
            let stream = TcpStream::connect(server.address()).unwrap();
            stream.set_read_timeout(Some(crate::secs(30))).unwrap();
            stream
        };
        let idle: Vec<_> = (0..CONNECTIONS_MAX + 40).map(connect).collect();
        for mut oldest in &idle[..40] {
            assert_eq!(oldest.read(&mut [0]).unwrap(), 0);
        }
        let (mut scraper, mut page) = (connect(0), String::new());
        scraper.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();
        scraper.read_to_string(&mut page).unwrap();
        assert!(page.ends_with("hello"), "{page}");
    }
}
