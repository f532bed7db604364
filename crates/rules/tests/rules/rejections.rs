use crate::yard::*;

#[track_caller]
fn rejects(rules: &str, line: usize, words: &str) {
    let error = compile(&file(rules)).expect_err("it was accepted");
    assert!(error.line == line && error.to_string().contains(words), "{error}");
}

#[test]
fn names_that_name_nothing() {
    rejects("requires = { message = 'Lfit', after = 'Locked' }", 4, "did you mean `Lift`");
    rejects("requires = { message = 'Lift', after = 'Locked', key = 'box' }", 4, "Lift has no field `box`");
    rejects("requires = { message = 'Lift', after = 'Drive' }", 4, "no actor in Crane takes Drive");
    rejects("requires = { message = { kind = 'Lift', to = 'crane-7' }, after = 'Locked' }", 4, "`crane-7`");
    rejects("requires = { message = { kind = 'Drive', to = 'carrier-0' }, after = 'Locked' }", 4, "outside");
    rejects("[[synchronizer.requires]]\nmessage = 'Lift'\nafter = 'Locked'\nwithn = '1s'", 7, "`within`");
    rejects("[[synchronizer.require]]", 4, "did you mean `requires`");
    rejects("", 1, "has no rule");
}

#[test]
fn values_that_cannot_be_read() {
    let within = |text| format!("requires = {{ message = 'Lift', after = 'Locked', within = {text} }}");
    rejects(&within("150"), 4, "with its unit");
    rejects(&within("'150'"), 4, "with its unit");
    rejects(&within("150ms"), 4, "straight quotes");
    rejects(&within("\u{a0}'150ms'"), 4, "special space U+00A0");
    rejects(&within("'0ms'"), 4, "more than zero");
    rejects(&within("'9000years'"), 4, "at most 365 days");
    rejects("interlock = { message = 'Lift', after = 'Lift', until = 'Lower', at_most = 0 }", 4, "from 1 up");
    rejects("interlock = { message = 'Lift', after = 'Stop' }", 4, "lacks `until`");
    let alarm = |fields| {
        format!("demand = {{ after = 'Beat', expect = 'Beat', within = '1s', otherwise = {{ {fields} }} }}")
    };
    rejects(&alarm("send = 'Lower', deadline = '1s'"), 4, "missing field `container`");
    rejects(&alarm("send = 'Stop', deadline = '1s', priority = 'bulk'"), 4, "at this priority");
}

#[test]
fn whatever_could_delay_a_safety_message() {
    rejects("requires = { message = 'Stop', after = 'Locked' }", 4, "could delay Stop");
    rejects("window = { message = 'Resume', not_before = '1ms' }", 4, "could delay Resume");
    rejects("atomic = { members = ['Stop', 'Stop'], within = '1s' }", 4, "could delay Stop");
    rejects("deadline = { message = 'Stop', priority = 'bulk' }", 4, "cannot change whether");
    rejects("deadline = { message = 'Lift', priority = 'safety' }", 4, "cannot change whether");
    rejects(
        "interlock = { message = 'Lift', after = 'Stop', until = 'Resume', shared = true }",
        4,
        "another actor",
    );
    assert!(compile(&file("deadline = { message = 'Stop', within = '20ms' }")).is_ok());
}

#[test]
fn what_can_never_be_met() {
    rejects(
        "requires = { message = 'Lift', after = 'Locked', at_least = '2s', within = '1s' }",
        4,
        "no time is",
    );
    rejects(
        "requires = { message = 'Lift', after = 'Locked', revoked_by = 'Locked' }",
        4,
        "both open and close",
    );
    rejects(
        "requires = { message = 'Lift', after = { kind = 'Locked', key = 'container' } }",
        4,
        "has no key",
    );
    rejects(
        "requires = { message = 'Lift', after = { kind = 'Locked', to = 'quay' } }",
        4,
        "`crane-1` takes Lift",
    );
    rejects("interlock = { message = ['Lift', 'Lower'], after = 'Stop', until = 'Lower' }", 4, "should open");
    rejects("atomic = { members = ['Lift', 'Lift', 'Lift'], within = '1s' }", 4, "3 different actors");
    let circle = "requires = [{ name = 'a', message = 'Lift', after = 'Lower' },\n\
                  { name = 'b', message = 'Lower', after = 'Lift' }]";
    assert!(compile(&file(circle)).unwrap_err().problem.contains("circle"));
    assert!(compile(&file(&circle.replace("after = 'Lift'", "after = ['Lift', 'Beat']"))).is_ok());
}

#[test]
fn contradictions_but_not_their_near_misses() {
    let window = |name, offset| {
        format!(
            "{{ name = '{name}', message = 'Lift', after = 'Beat', every = '1s', open_for = '200ms', offset = '{offset}' }}"
        )
    };
    let pairs = [
        "deadline = { message = 'Lift', within = '300ms' }\nwindow = { message = 'Lift', not_before = 'X' }".into(),
        "requires = { message = 'Lift', after = 'Locked', key = 'container', within = '300ms' }\n\
         separation = { message = 'Lift', after = 'Locked', at_least = 'X' }"
            .into(),
        "demand = { after = 'Lift', expect = 'Lower', within = '300ms', otherwise = { send = 'Stop', deadline = '1s' } }\n\
         separation = { message = 'Lower', after = 'Lift', at_least = 'X' }"
            .into(),
        format!("window = [{},\n{}]", window("a", "100ms"), window("b", "X")),
    ];
    for rules in pairs {
        rejects(&rules.replace('X', "300ms"), 5, "on line 4");
        assert!(compile(&file(&rules.replace('X', "299ms"))).is_ok(), "{rules}");
    }
}

#[test]
fn a_file_saved_on_windows_reads_the_same_and_is_said_back() {
    let text = file(
        "[[synchronizer.requires]]\nmessage = 'Lift'\nafter = { kind = 'Locked', from = 'Carrier' }\n\
         key = 'container'\nwithin = '0.15 s'\nonce = true\nrevoked_by = 'Unlock'\n",
    );
    let compiled = compile(&format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(compiled.rules, compile(&text).unwrap().rules);
    assert_eq!(
        (compiled.plain_words[0].line, compiled.plain_words[0].text.as_str()),
        (
            4,
            "At each actor in Crane, for each container separately: Lift is delivered only if Locked from Carrier \
             was delivered at most 150ms earlier. Each Locked from Carrier permits one Lift. Unlock cancels every \
             earlier Locked from Carrier."
        )
    );
}
