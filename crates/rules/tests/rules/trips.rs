use crate::yard::*;

const TRIP: &str = "trips = [{ message = 'Stop', resume = 'Resume' }]";

#[test]
fn a_trip_goes_to_each_actors_own_endpoint() {
    let compiled = compile(&file(TRIP)).unwrap();
    let mut ends: Vec<_> = compiled.rules.trips().iter().map(|trip| (trip.actor, trip.endpoint.0)).collect();
    ends.sort();
    assert_eq!(ends, [(crane(0), 1), (crane(1), 2)]);
    assert!(compiled.plain_words[0].text.contains("straight to its gateway"));
}

#[test]
fn a_trip_that_cannot_work_is_refused() {
    for (text, words) in [
        (file(&TRIP.replace("'Stop'", "'Lift'")), "as a safety message"),
        (file(&TRIP.replace("'Resume'", "'Stop'")), "its own resume"),
        (file(&TRIP.replace(", resume = 'Resume'", "")), "lacks `resume`"),
        (file(&TRIP.replace(" }", ", endpoint = 'siren' }")), "`crane-0` has no such endpoint"),
        (file(TRIP).replace("'Crane'", "'Carrier'"), "`carrier-0` has no such endpoint"),
    ] {
        let error = compile(&text).expect_err(&text).to_string();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn an_alarm_that_a_trip_would_forbid_is_refused() {
    let watchdog = |scope: &str| {
        let alarm = "{ send = 'Stop', to = 'hoist/0', priority = 'safety', deadline = '1s' }";
        let demand =
            format!("demand = {{ after = 'Beat', expect = 'Beat', within = '1s', otherwise = {alarm} }}");
        format!("[[synchronizer]]\nname = 'dog'\nscope = '{scope}'\n{demand}\n")
    };
    assert!(compile(&watchdog("crane-1")).is_ok());
    assert!(compile(&(watchdog("crane-0") + &file(TRIP))).is_ok());
    let error = compile(&(watchdog("crane-1") + &file(TRIP))).unwrap_err();
    assert!(error.line == 4 && error.fix.contains("`crane-0`"), "{error}");
}
