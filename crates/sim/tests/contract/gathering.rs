//! A busy shard's messages and receipts wait for company, which must cost a quiet one nothing and blur no report.

use tidegate_proto::*;

use crate::lab::*;

/// One actor sends another a patient message this often, and asks to hear of every tenth success. Gives the longest
/// that one took, and the widest error bar in a report.
fn stream(every: Span, messages: usize) -> (Span, Span) {
    let (mut lab, mut pairs) = (Lab::new(1, |_| {}), Vec::new());
    for count in 0..messages {
        let (trigger, onward) = (lab.note(planner(0, 0)), lab.note(planner(1, 0)));
        lab.relay(
            &trigger,
            &onward,
            Terms { report_success: count % 10 == 5, ..terms(Priority::Bulk, 2_000) },
        );
        lab.send(&trigger, control(20));
        lab.run_for(every);
        pairs.push((trigger, onward));
    }
    lab.run_for(Span::secs(2));
    let took = |(trigger, onward): &(_, _)| {
        lab.turn_of(onward).unwrap().started - lab.turn_of(trigger).unwrap().ended
    };
    let longest = pairs.iter().map(took).max().unwrap();
    let width = |(_, _, outcome)| match outcome {
        Outcome::Delivered(age) => age.width(),
        other => panic!("{other:?}"),
    };
    let widths: Vec<_> = lab.reports_to(planner(0, 0)).into_iter().map(width).collect();
    assert_eq!(widths.len(), messages / 10);
    (longest, widths.into_iter().max().unwrap())
}

#[test]
fn a_busy_stream_waits_a_few_ticks_and_its_reports_stay_as_exact_as_a_quiet_one_s() {
    let ((quiet, exact), (busy, width)) = (stream(ms(50), 30), stream(ms(2), 300));
    assert!(quiet < ms(70) && (quiet + ms(30)..quiet + ms(100)).contains(&busy), "{quiet:?} {busy:?}");
    assert!(width < exact + ms(2), "{exact:?} {width:?}");
}
