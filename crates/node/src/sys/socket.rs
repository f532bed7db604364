//! A UDP socket that moves many datagrams in each system call.

use std::{
    array,
    collections::HashMap,
    io,
    mem::{self, MaybeUninit},
    net::{IpAddr, SocketAddr},
    os::fd::{AsFd, AsRawFd, BorrowedFd},
    ptr,
    sync::Arc,
};

use rustix::time::{ClockId, clock_gettime};
use socket2::{Domain, SockAddr, SockAddrStorage, Type};
use tidegate_link::{Burst, Outbox};
use tidegate_proto::{Instant, Span};

use crate::{IoCounters, clock::nanoseconds, host_now};

/// Asked for each way. The kernel grants no more than `net.core.rmem_max` and `wmem_max`.
const BUFFER_BYTES: usize = 4 << 20;
/// About a tick's worth. Each call clears the headers for all, and each has a slot.
const BATCH: usize = 16;
/// Holds any datagram, or any run that the kernel has joined. The odd size spreads slots over the cache.
const SLOT_BYTES: usize = (64 << 10) + 320;
/// The kernel's limits on one segmented send.
const SEGMENTS_MAX: usize = 64;
const SEGMENTED_BYTES_MAX: usize = 65_000;

/// The DSCP class "expedited forwarding", in its place in the IP header.
const EXPEDITED: libc::c_int = 46 << 2;
/// The first band of the host's own queues, and the highest that needs no privilege.
const INTERACTIVE: libc::c_int = 6;

/// Callers need no key to be noted, so beyond this all are forgotten until their next datagram.
const CALLERS_MAX: usize = 1 << 16;

/// Room for control messages, aligned as they need.
type Control = [u64; 20];

pub(crate) struct Socket {
    socket: Arc<socket2::Socket>,
    /// A second socket on the same port, for what is [diverted](Self::divert).
    siding: Option<Arc<socket2::Socket>>,
    send_capacity: usize,
    segmenting: bool,
    has_warned: bool,
    slots: Vec<u8>,
    /// The last batch received, in reverse, less what was taken.
    unread: Vec<Arrival>,
    /// At the socket, and at its siding.
    overflowed: [u32; 2],
    /// If it listens on all addresses: the one at which each host last called. A stateful firewall passes no answer
    /// from another.
    called_at: HashMap<IpAddr, IpAddr>,
}

struct Arrival {
    from: SocketAddr,
    bytes: std::ops::Range<usize>,
    stride: usize,
    at: Instant,
}

pub(crate) struct Inbound<'a> {
    pub(crate) from: SocketAddr,
    pub(crate) datagram: &'a mut [u8],
    /// On the host's clock.
    pub(crate) arrived: Instant,
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Socket {
    pub(crate) fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = unbound_for(address)?;
        socket.bind(&address.into())?;
        let slots = vec![0; BATCH * SLOT_BYTES];
        let send_capacity = socket.send_buffer_size()?;
        Ok(Self {
            socket: Arc::new(socket),
            siding: None,
            send_capacity,
            segmenting: true,
            has_warned: false,
            slots,
            unread: Vec::new(),
            overflowed: [0; 2],
            called_at: HashMap::new(),
        })
    }

    /// Has the kernel queue datagrams with this first byte on a siding, where they wake no thread that watches this socket.
    ///
    /// No other node can take the port, since [`bind`](Self::bind) never asks to share one.
    pub(crate) fn divert(&mut self, first_byte: u8) -> io::Result<()> {
        let address = self.socket.local_addr()?;
        let siding = unbound_for(address.as_socket().expect("it is an internet socket"))?;
        self.socket.set_reuse_port(true)?;
        siding.set_reuse_port(true)?;
        siding.bind(&address)?;
        // The filter gives a socket's place, in the order in which they were bound.
        let step = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
        let mut steps = [
            step(libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, 0, 0),
            step(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, 1, first_byte.into()),
            step(libc::BPF_RET | libc::BPF_K, 0, 1),
            step(libc::BPF_RET | libc::BPF_K, 0, 0),
        ];
        let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        let (name, size) = (libc::SO_ATTACH_REUSEPORT_CBPF, size_of_val(&filter) as _);
        // SAFETY: the kernel only reads `filter` and its steps, whose sizes are given.
        if unsafe {
            libc::setsockopt(siding.as_raw_fd(), libc::SOL_SOCKET, name, (&raw const filter).cast(), size)
        } != 0
        {
            return Err(io::Error::last_os_error());
        }
        self.siding = Some(Arc::new(siding));
        Ok(())
    }

    /// For a thread to wait on. The second is readable when diverted datagrams wait.
    pub(crate) fn files(&self) -> (Arc<socket2::Socket>, Option<Arc<socket2::Socket>>) {
        (self.socket.clone(), self.siding.clone())
    }

    /// Puts its datagrams ahead of others in this host's queues, and asks the network to do the same.
    pub(crate) fn expedite(&self) {
        let is_v6 = self.socket.local_addr().is_ok_and(|address| address.is_ipv6());
        // An IPv6 socket sends IPv4 packets too. The priority is last, since setting the class changes it.
        let options = [
            (libc::IPPROTO_IPV6, libc::IPV6_TCLASS, EXPEDITED),
            (libc::IPPROTO_IP, libc::IP_TOS, EXPEDITED),
            (libc::SOL_SOCKET, libc::SO_PRIORITY, INTERACTIVE),
        ];
        let mut options = options.into_iter().skip(usize::from(!is_v6));
        let marked =
            options.try_for_each(|(level, name, value)| set_option(&self.socket, level, name, value));
        if let Err(error) = marked {
            tracing::warn!("cannot mark stops as urgent, so they may queue behind other packets: {error}");
        }
    }

    pub(crate) fn capacity(&self) -> io::Result<usize> {
        self.socket.recv_buffer_size()
    }

    pub(crate) fn send_capacity(&self) -> usize {
        self.send_capacity
    }

    /// What the kernel charges for the datagrams that it has yet to send.
    pub(crate) fn queued_bytes(&self) -> usize {
        let mut bytes: libc::c_int = 0;
        // SAFETY: this request writes one integer. If it fails, that stays zero.
        unsafe { libc::ioctl(self.socket.as_raw_fd(), libc::TIOCOUTQ, &mut bytes) };
        bytes.try_into().unwrap_or(0)
    }

    /// Datagrams that the kernel dropped because the buffer was full, as of the last one received.
    pub(crate) fn overflowed(&self) -> u32 {
        self.overflowed[0].wrapping_add(self.overflowed[1])
    }

    /// The next datagram of the last batch.
    pub(crate) fn take(&mut self) -> Option<Inbound<'_>> {
        let arrival = self.unread.last_mut()?;
        let (from, arrived, start) = (arrival.from, arrival.at, arrival.bytes.start);
        let end = arrival.bytes.end.min(start + arrival.stride);
        arrival.bytes.start = end;
        if arrival.bytes.is_empty() {
            self.unread.pop();
        }
        Some(Inbound { from, datagram: &mut self.slots[start..end], arrived })
    }

    /// Receives a batch, once the last has been taken. True if more may be waiting.
    pub(crate) fn receive(&mut self) -> bool {
        self.receive_from(false)
    }

    /// The same from its siding.
    pub(crate) fn receive_diverted(&mut self) -> bool {
        self.receive_from(true)
    }

    fn receive_from(&mut self, is_diverted: bool) -> bool {
        let siding = self.siding.as_ref().filter(|_| is_diverted);
        assert!(self.unread.is_empty());
        // Most calls bring one datagram or none, and clearing these would touch 70 cold lines.
        let mut names = [const { MaybeUninit::<libc::sockaddr_storage>::uninit() }; BATCH];
        let mut controls = [const { MaybeUninit::<Control>::uninit() }; BATCH];
        let mut slots = self.slots.chunks_exact_mut(SLOT_BYTES);
        let mut vectors: [libc::iovec; BATCH] = array::from_fn(|_| libc::iovec {
            iov_base: slots.next().expect("one each").as_mut_ptr().cast(),
            iov_len: SLOT_BYTES,
        });
        let mut headers = empty_headers();
        let parts = names.iter_mut().zip(&mut controls).zip(&mut vectors);
        for (libc::mmsghdr { msg_hdr: header, .. }, ((name, control), vector)) in
            headers.iter_mut().zip(parts)
        {
            (header.msg_namelen, header.msg_name) = (size_of_val(name) as _, ptr::from_mut(name).cast());
            (header.msg_iov, header.msg_iovlen) = (vector, 1);
            (header.msg_control, header.msg_controllen) =
                (ptr::from_mut(control).cast(), size_of::<Control>() as _);
        }
        // SAFETY: every header points to buffers of its own, of the stated sizes, that outlive the call.
        let count = unsafe {
            libc::recvmmsg(
                siding.unwrap_or(&self.socket).as_raw_fd(),
                headers.as_mut_ptr(),
                BATCH as _,
                0,
                ptr::null_mut(),
            )
        };
        // An unconnected UDP socket fails only for want of a datagram or of memory, or by a signal.
        let count = usize::try_from(count).unwrap_or(0);
        // The kernel stamps by the wall clock. That is read first, so that no arrival seems too early.
        let clocks = (count > 0).then(|| (nanoseconds(clock_gettime(ClockId::Realtime)), host_now()));
        for (index, (header, name)) in headers[..count].iter().zip(&names).enumerate() {
            let notes = read_notes(&header.msg_hdr);
            let overflowed = &mut self.overflowed[usize::from(siding.is_some())];
            *overflowed = notes.overflowed.unwrap_or(*overflowed);
            let (mut whole, len) = (SockAddrStorage::zeroed(), header.msg_hdr.msg_namelen);
            // SAFETY: the kernel wrote an address of this length, and both hold one of any length.
            let from = unsafe {
                ptr::copy_nonoverlapping(name.as_ptr().cast::<u8>(), (&raw mut whole).cast(), len as usize);
                SockAddr::new(whole, len)
            };
            let Some(mut from) = from.as_socket() else {
                continue;
            };
            if let ip @ IpAddr::V4(_) = from.ip().to_canonical() {
                from.set_ip(ip);
            }
            if let Some(local) = notes.local {
                if self.called_at.len() >= CALLERS_MAX {
                    self.called_at.clear();
                }
                self.called_at.insert(from.ip(), local);
            }
            let (start, len) = (index * SLOT_BYTES, header.msg_len as usize);
            let at = clocks.map_or(Instant::LONG_AGO, |(wall, host)| {
                host - Span(notes.stamp.map_or(0, |stamp| wall - stamp).max(0))
            });
            self.unread.push(Arrival {
                from,
                bytes: start..start + len,
                stride: notes.stride.unwrap_or(len),
                at,
            });
        }
        self.unread.reverse();
        count == BATCH
    }

    /// Sends what the kernel takes. The rest is counted and lost, as it could be anywhere on its way.
    pub(crate) fn send(&mut self, outbox: &Outbox, counters: &mut IoCounters) {
        if outbox.is_empty() {
            return;
        }
        let segmenting = self.segmenting;
        let mut sends = outbox.bursts().flat_map(|burst| {
            let segments =
                if segmenting { (SEGMENTED_BYTES_MAX / burst.stride).clamp(1, SEGMENTS_MAX) } else { 1 };
            burst.bytes.chunks(segments * burst.stride).map(move |bytes| Burst { bytes, ..burst })
        });
        loop {
            let batch: Vec<_> =
                sends.by_ref().take(BATCH).map(|burst| (SockAddr::from(burst.to), burst)).collect();
            if batch.is_empty() {
                return;
            }
            let mut rest = &batch[..];
            while let Some((_, first)) = rest.first() {
                counters.system_calls += 1;
                match self.send_some(rest) {
                    Ok(count) => {
                        for (_, burst) in rest.split_off(..count).expect("no more than were given") {
                            counters.sent_datagrams += burst.bytes.len().div_ceil(burst.stride) as u64;
                            counters.sent_bytes += burst.bytes.len() as u64;
                        }
                    }
                    Err(error) => {
                        counters.unsent_datagrams += first.bytes.len().div_ceil(first.stride) as u64;
                        self.note_failure(first, &error);
                        rest = &rest[1..];
                    }
                }
            }
        }
    }

    fn note_failure(&mut self, burst: &Burst, error: &io::Error) {
        // A device without checksum offload, or a route narrower than the MTU, takes only single datagrams.
        let is_unfit = matches!(error.raw_os_error(), Some(libc::EIO | libc::EINVAL | libc::EMSGSIZE));
        if error.kind() != io::ErrorKind::WouldBlock {
            // The host may have lost that address.
            self.called_at.remove(&burst.to.ip());
        }
        if is_unfit && burst.bytes.len() > burst.stride && mem::take(&mut self.segmenting) {
            tracing::warn!(
                "sending datagrams singly from now on; is the MTU too large for {}? {error}",
                burst.to
            );
        } else if !mem::replace(&mut self.has_warned, true) {
            tracing::warn!("cannot send to {}: {error}; further failures are only counted", burst.to);
        }
    }

    fn send_some(&self, batch: &[(SockAddr, Burst)]) -> io::Result<usize> {
        let mut controls = [const { MaybeUninit::<Control>::uninit() }; BATCH];
        let mut vectors = [libc::iovec { iov_base: ptr::null_mut(), iov_len: 0 }; BATCH];
        let mut headers = empty_headers();
        let parts = batch.iter().zip(&mut controls).zip(&mut vectors);
        for (libc::mmsghdr { msg_hdr: header, .. }, (((name, burst), control), vector)) in
            headers.iter_mut().zip(parts)
        {
            *vector =
                libc::iovec { iov_base: burst.bytes.as_ptr().cast_mut().cast(), iov_len: burst.bytes.len() };
            (header.msg_name, header.msg_namelen) = (name.as_ptr().cast_mut().cast(), name.len());
            (header.msg_iov, header.msg_iovlen) = (vector, 1);
            if burst.bytes.len() > burst.stride {
                add_note(header, control, (libc::SOL_UDP, libc::UDP_SEGMENT), burst.stride as u16);
            }
            match self.called_at.get(&burst.to.ip()) {
                Some(IpAddr::V4(ip)) => {
                    let [ipi_spec_dst, ipi_addr] =
                        [ip.to_bits().to_be(), 0].map(|s_addr| libc::in_addr { s_addr });
                    let source = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst, ipi_addr };
                    add_note(header, control, (libc::IPPROTO_IP, libc::IP_PKTINFO), source);
                }
                Some(IpAddr::V6(ip)) => {
                    let source = libc::in6_pktinfo {
                        ipi6_addr: libc::in6_addr { s6_addr: ip.octets() },
                        ipi6_ifindex: 0,
                    };
                    add_note(header, control, (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO), source);
                }
                None => {}
            }
        }
        let count = batch.len().min(BATCH);
        // SAFETY: those headers point to buffers of the stated sizes, which the kernel only reads.
        let sent = unsafe { libc::sendmmsg(self.socket.as_raw_fd(), headers.as_mut_ptr(), count as _, 0) };
        usize::try_from(sent).map_err(|_| io::Error::last_os_error())
    }
}

fn unbound_for(address: SocketAddr) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    socket.set_recv_buffer_size(BUFFER_BYTES)?;
    socket.set_send_buffer_size(BUFFER_BYTES)?;
    set_option(&socket, libc::SOL_UDP, libc::UDP_GRO, true).map_err(|why| {
        io::Error::new(why.kind(), format!("the kernel lacks UDP_GRO, which came with Linux 5.0: {why}"))
    })?;
    set_option(&socket, libc::SOL_SOCKET, libc::SO_RXQ_OVFL, true)?;
    set_option(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, true)?;
    if address.ip().is_unspecified() && address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    // A client, which takes any port, is never called.
    if address.ip().is_unspecified() && address.port() != 0 {
        set_option(&socket, libc::IPPROTO_IP, libc::IP_PKTINFO, true)?;
        if address.is_ipv6() {
            set_option(&socket, libc::IPPROTO_IPV6, libc::IPV6_RECVPKTINFO, true)?;
        }
    }
    Ok(socket)
}

/// Appends a control message to those that `header` has in `control`.
fn add_note<T>(
    header: &mut libc::msghdr,
    control: &mut MaybeUninit<Control>,
    (level, kind): (i32, i32),
    data: T,
) {
    let (used, size): (usize, _) = (header.msg_controllen as _, size_of::<T>() as u32);
    if used == 0 {
        header.msg_control = ptr::from_mut(control.write(Control::default())).cast();
    }
    // SAFETY: `control` is aligned for such messages, each takes a multiple of that, and this one is checked to fit.
    unsafe {
        let end = used + libc::CMSG_SPACE(size) as usize;
        assert!(end <= size_of::<Control>());
        let note = header.msg_control.byte_add(used).cast::<libc::cmsghdr>();
        ((*note).cmsg_level, (*note).cmsg_type, (*note).cmsg_len) = (level, kind, libc::CMSG_LEN(size) as _);
        libc::CMSG_DATA(note).cast::<T>().write_unaligned(data);
        header.msg_controllen = end as _;
    }
}

fn empty_headers() -> [libc::mmsghdr; BATCH] {
    // SAFETY: null pointers and zero lengths make a valid header.
    unsafe { mem::zeroed() }
}

#[derive(Default)]
struct Notes {
    stride: Option<usize>,
    stamp: Option<i64>,
    overflowed: Option<u32>,
    /// The address of this host that it was sent to.
    local: Option<IpAddr>,
}

/// `header` is one that the kernel has just filled.
fn read_notes(header: &libc::msghdr) -> Notes {
    let mut notes = Notes::default();
    // SAFETY: the macros stay inside the control buffer, and each type of message has the data read here.
    unsafe {
        let mut note = libc::CMSG_FIRSTHDR(header);
        while !note.is_null() {
            let data = libc::CMSG_DATA(note);
            match ((*note).cmsg_level, (*note).cmsg_type) {
                (libc::SOL_UDP, libc::UDP_GRO) => {
                    notes.stride = Some(data.cast::<u32>().read_unaligned().max(1) as usize);
                }
                (libc::SOL_SOCKET, libc::SO_RXQ_OVFL) => {
                    notes.overflowed = Some(data.cast::<u32>().read_unaligned())
                }
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let stamp = data.cast::<libc::timespec>().read_unaligned();
                    notes.stamp = Some(stamp.tv_sec * 1_000_000_000 + stamp.tv_nsec);
                }
                (libc::IPPROTO_IP, libc::IP_PKTINFO) => {
                    let local = data.cast::<libc::in_pktinfo>().read_unaligned().ipi_spec_dst;
                    notes.local = Some(local.s_addr.to_ne_bytes().into());
                }
                (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO) => {
                    let local = data.cast::<libc::in6_pktinfo>().read_unaligned().ipi6_addr;
                    notes.local.get_or_insert(IpAddr::from(local.s6_addr).to_canonical());
                }
                _ => {}
            }
            note = libc::CMSG_NXTHDR(header, note);
        }
    }
    notes
}

fn set_option(
    socket: &socket2::Socket,
    level: i32,
    name: i32,
    value: impl Into<libc::c_int>,
) -> io::Result<()> {
    let value = value.into();
    let size = size_of_val(&value) as _;
    // SAFETY: the kernel only reads `value`, whose size is given.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), size) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, Ipv6Addr, UdpSocket};

    use super::*;

    /// On each address that stands for all, as far as this host has its family.
    fn listeners() -> impl Iterator<Item = (Socket, u16)> {
        let listen = |any: IpAddr| {
            let bind = |_| {
                let port = fastrand::u16(20_000..30_000);
                Socket::bind((any, port).into()).ok().map(|socket| (socket, port))
            };
            let listener = (0..100).find_map(bind);
            assert!(listener.is_some() || any.is_ipv6());
            listener
        };
        [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()].into_iter().filter_map(listen)
    }

    #[test]
    fn a_socket_on_all_addresses_answers_from_the_one_that_was_called() {
        for (mut socket, port) in listeners() {
            let (caller, called) = (UdpSocket::bind("127.0.0.1:0").unwrap(), ([127, 0, 0, 77], port).into());
            caller.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
            caller.send_to::<SocketAddr>(b"call", called).unwrap();
            let (began, mut outbox) = (host_now(), Outbox::default());
            while outbox.is_empty() {
                assert!(host_now() - began < Span::secs(30));
                socket.receive();
                socket.take().into_iter().for_each(|call| outbox.push(call.from, b"answer"));
            }
            socket.send(&outbox, &mut IoCounters::default());
            assert_eq!(caller.recv_from(&mut [0; 16]).unwrap(), (6, called));
        }
    }

    #[test]
    fn a_diverted_datagram_waits_apart_and_the_port_stays_exclusive() {
        for (mut socket, port) in listeners() {
            socket.divert(b'r').unwrap();
            let (caller, address) = (UdpSocket::bind("127.0.0.1:0").unwrap(), ([127, 0, 0, 1], port).into());
            assert!(Socket::bind(address).is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse));
            for datagram in [&b"round"[..], b"stop"] {
                caller.send_to(datagram, address).unwrap();
            }
            let mut next = |receive: fn(&mut Socket) -> bool| {
                let began = host_now();
                loop {
                    assert!(host_now() - began < Span::secs(30));
                    match socket.take() {
                        Some(it) if it.from == caller.local_addr().unwrap() => return it.datagram.to_vec(),
                        Some(_) => {}
                        None => _ = receive(&mut socket),
                    }
                }
            };
            assert_eq!(next(Socket::receive), b"stop");
            assert_eq!(next(Socket::receive_diverted), b"round");
        }
    }

    #[test]
    fn an_expedited_socket_of_either_family_marks_its_ipv4_packets() {
        for (socket, _) in listeners() {
            socket.expedite();
            assert_eq!(socket.socket.tos_v4().unwrap(), EXPEDITED as u32);
        }
    }
}
