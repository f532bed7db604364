//! Delays each packet of the tun device on its standard input. The file `wire` has the delay and the jitter in µs, and
//! 1 if packets between two addresses keep their order. It loses none.
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
    fs,
    io::{self, Read, Write},
    os::fd::AsFd,
    sync::mpsc,
    thread,
    time::*,
};
fn main() {
    let began = Instant::now();
    let now = move || began.elapsed().as_micros() as u64;
    let mut device = fs::File::from(io::stdin().as_fd().try_clone_to_owned().unwrap());
    let (mut reader, (tell, packets)) = (device.try_clone().unwrap(), mpsc::channel());
    thread::spawn(move || {
        let mut buffer = [0; 1 << 16];
        while let Ok(length) = reader.read(&mut buffer) {
            tell.send((now(), buffer[..length].to_vec())).unwrap()
        }
    });
    let (mut held, mut last) = (BinaryHeap::<Reverse<(u64, u64, Vec<u8>)>>::new(), HashMap::new());
    let (mut terms, mut read_at, mut count, mut random) = ([0u64; 3], 0, 0, 88172645463325252u64);
    loop {
        if now() >= read_at {
            terms = fs::read_to_string("wire")
                .unwrap_or_default()
                .split(' ')
                .flat_map(str::parse)
                .collect::<Vec<_>>()
                .try_into()
                .unwrap_or(terms);
            read_at = now() + 20_000;
        }
        let wait = held.peek().map_or(10_000, |it| it.0 .0.saturating_sub(now()));
        if let Ok((at, packet)) = packets.recv_timeout(Duration::from_micros(wait)) {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let last = last.entry(packet[12..20].to_vec()).or_insert(0);
            *last = (at + terms[0] + (random >> 33) % (terms[1] + 1)).max(*last * terms[2]);
            count += 1;
            held.push(Reverse((*last, count, packet)));
        }
        while held.peek().is_some_and(|it| it.0 .0 <= now()) {
            _ = device.write(&held.pop().unwrap().0 .2)
        }
    }
}
