//! A client's senders do not queue behind each other.

use tidegate_proto::*;

use crate::{
    lab::*,
    puppet::QUIET,
    slices::{Flooder, HOLDER},
};

/// Some senders take turns to upload at `priority`, and the lab's own then sends another actor a letter on the same track.
fn expect_to_pass(senders: usize, priority: Priority, (count, bytes): (usize, usize), own_bytes: usize) {
    Lab::new(1, |setup| setup.network.delay = ms(1)).run(|lab| {
        let (client, patient) = (Flooder(lab.client), terms(priority, 9_000));
        let upload = lab.letter(Address::Actor(planner(0, 0)), QUIET, bytes);
        for sender in (0..count).map(|number| HOLDER + (number % senders) as u32) {
            client.send(lab, sender, vec![upload.clone()], Together::Independent, patient);
        }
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
    expect_to_pass(1, Priority::Normal, (40, 1_500_000), 20_000);
}

#[test]
fn a_small_one_passes_another_senders_burst() {
    expect_to_pass(1, Priority::Bulk, (4_000, 8_000), 4);
}

#[test]
fn an_idle_sender_passes_any_number_of_busy_ones() {
    for senders in [2, 6] {
        expect_to_pass(senders, Priority::Normal, (42, 1_400_000), 20_000);
        expect_to_pass(senders, Priority::Bulk, (4_002, 8_000), 4);
    }
}

#[test]
fn a_burst_passes_the_backlogs_of_three_other_senders() {
    let mut lab = Lab::new(1, |setup| setup.network.delay = ms(1));
    let (client, upload) = (Flooder(lab.client), lab.letter(Address::Actor(planner(0, 0)), QUIET, 8_000));
    for sender in HOLDER..HOLDER + 3 {
        client.send(
            &mut lab,
            sender,
            vec![upload.clone(); 2_100],
            Together::Independent,
            terms(Priority::Normal, 9_000),
        );
    }
    let sent: Vec<_> = (0..65).map(|_| lab.send_note(planner(0, 1), terms(Priority::Normal, 60))).collect();
    sent[..64].iter().for_each(|sent| lab.expect_delivered(sent));
    assert!(matches!(lab.outcome(&sent[64]), Outcome::Delivered(_)), "callers-4");
}

#[test]
#[should_panic(expected = "callers-4")]
fn so_does_a_burst_that_is_a_backlog_itself() {
    let delivered_beside = |others: u32| {
        let mut lab = Lab::new(1, |setup| setup.network.delay = ms(1));
        let (client, upload) = (Flooder(lab.client), lab.letter(Address::Actor(planner(0, 0)), QUIET, 8_000));
        for sender in HOLDER..HOLDER + others {
            client.send(
                &mut lab,
                sender,
                vec![upload.clone(); 2_100],
                Together::Independent,
                terms(Priority::Normal, 9_000),
            );
        }
        let burst = vec![Letter { to: Address::Actor(planner(0, 1)), ..upload }; 100];
        let burst = client.send(&mut lab, 0, burst, Together::Independent, terms(Priority::Normal, 80));
        lab.run_for(Span::secs(1));
        client.delivered(&lab, burst)
    };
    assert_eq!(delivered_beside(0), 100);
    assert_eq!(delivered_beside(3), 100, "callers-4");
}
