//! A client's senders do not queue behind each other.

use tidegate_proto::*;

use crate::{
    lab::*,
    puppet::QUIET,
    slices::{Flooder, HOLDER},
};

/// One sender uploads at `priority`, and the lab's own then sends another actor a letter on the same track.
fn expect_to_pass(priority: Priority, (count, bytes): (usize, usize), own_bytes: usize) {
    Lab::new(1, |setup| setup.network.delay = ms(1)).run(|lab| {
        let (client, patient) = (Flooder(lab.client), terms(priority, 9_000));
        let uploads = vec![lab.letter(Address::Actor(planner(0, 0)), QUIET, bytes); count];
        client.send(lab, HOLDER, uploads, Together::Independent, patient);
        let mut sent = Vec::new();
        for _ in 0..3 {
            let letter = lab.letter(Address::Actor(planner(0, 1)), QUIET, own_bytes);
            sent.push(lab.send(&Letter { kind: Kind(20), ..letter }, terms(priority, 60)));
            lab.run_for(ms(5));
        }
        sent.iter().for_each(|sent| lab.expect_delivered(sent));
        let delivered =
            |lab: &Lab| lab.status(NodeId(0)).unwrap().counters.delivered[priority as usize] as usize;
        assert!(delivered(lab) < count / 2, "the uploads were too quick");
        lab.run_for(Span::secs(9));
        assert_eq!(delivered(lab), count + 3);
    });
}

#[test]
fn a_large_message_passes_another_senders_uploads() {
    expect_to_pass(Priority::Normal, (40, 1_500_000), 20_000);
}

#[test]
fn a_small_one_passes_another_senders_burst() {
    expect_to_pass(Priority::Bulk, (4_000, 8_000), 4);
}
