//! The report as one page that needs no other file and runs no script.

use maud::{DOCTYPE, Markup, PreEscaped, html};
use tidegate_check::{FaultFigures, Moment, Percentiles, TrafficFigures};
use tidegate_scenario::Traffic;

use super::{
    Conclusion, Report,
    summary::{failures_in_words, share},
};

const STYLE: &str = "
body { font: 15px system-ui, sans-serif; max-width: 62rem; margin: 1.5rem auto; padding: 0 1rem; color: #1c2430; overflow-wrap: anywhere }
h1 { font-size: 1.5rem } h2 { font-size: 1rem; margin: 1.6rem 0 0 } small, h2 + p { font-weight: normal; color: #586374 }
h2 ~ p { margin: 0.3rem 0 } pre { background: #f4f6f8; padding: 0.8rem; white-space: pre-wrap; font-size: 13px }
#verdict { border-left: 4px solid; padding: 0.1rem 0.8rem; background: #f4f6f8 } #verdict p + p { color: #1c2430 }
table { border-spacing: 0; font-size: 13px; overflow-wrap: normal }
th, td { padding: 0.25rem 1rem 0.25rem 0; text-align: left } tbody tr > * { border-top: 1px solid #e1e5ea }
@media (width < 44rem) {
  table, tbody { display: block } thead, td:empty { display: none } tbody tr > * { border: 0; padding: 0.1rem 0 }
  tbody tr { display: grid; grid-template-columns: repeat(3, 1fr); padding: 0.4rem 0; border-top: 1px solid #e1e5ea }
  tbody th { grid-column: 1 / -1 } td::before { content: attr(data-head); display: block; color: #586374; font-size: 11px }
}
.chart { padding: 0 16px 0 58px } .chart > svg { width: 100%; height: 180px; overflow: visible }
text { font-size: 11px; fill: #586374 } path { fill: none; stroke-width: 1.5; vector-effect: non-scaling-stroke }
.kept { color: #17753b } .failed { color: #c4261d; fill: #c4261d } .fault { color: #8f5a00; fill: #f0a020 }
rect.fault { opacity: 0.2 } .grid { stroke: #e1e5ea } .deadline { stroke: #c4261d; stroke-dasharray: 5 4 }
.p50 { stroke: #1f5fbf; color: #1f5fbf } .p99 { stroke: #12968a; color: #12968a } .max { stroke: #8a8f98; color: #6b7078 }
";

/// Heights are in pixels and widths in percent, so a chart fits any screen and its text keeps its size.
const HEIGHT: f64 = 180.0;
const TOP: f64 = 28.0;
const BOTTOM: f64 = HEIGHT - 20.0;
/// The most percent that one character takes, on a phone.
const CHARACTER: f64 = 2.4;

type Series = (&'static str, fn(&Percentiles) -> Option<f64>);
const SERIES: [Series; 3] = [("max", |at| at.max_ms), ("p99", |at| at.p99_ms), ("p50", |at| at.p50_ms)];

impl Report {
    pub fn to_html(&self) -> String {
        let (conclusion, strikes) = (self.conclusion(), &self.verdict.faults);
        let [late, unbraked, _] = self.failed_stops();
        let tone = match conclusion {
            Conclusion::PromisesKept if late + unbraked + self.failed_resumes() == 0 => "kept",
            Conclusion::PromisesKept => "fault",
            _ => "failed",
        };
        let (findings, faults) =
            (std::fmt::from_fn(|f| self.write_findings(f)).to_string(), self.fault_rows());
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width";
                title { "Drill: " (self.name) }
                style { (PreEscaped(STYLE)) }
                h1 { "Drill: " (self.name) }
                div #verdict class=(tone) {
                    p { strong { (self.verdict_in_words()) } }
                    @for line in self.stops_in_words() {
                        p { (line) }
                    }
                }
                @if !findings.trim().is_empty() {
                    pre { (findings.trim()) }
                }
                p { (std::fmt::from_fn(|f| self.write_setting(f))) }
                p {
                    "Latency by the time at which operations were due: "
                    b.p50 { "median" } ", " b.p99 { "99th percentile" } " and " b.max { "slowest" } ". "
                    b.fault { "Shading" } " is a fault, with its number in the table below. A " b.failed { "red mark" }
                    " shows where some were not on time, and a " b.failed { "red dot" }
                    " where a stop did not brake every machine in time. A line breaks off where its percentile failed."
                }
                @for (traffic, figures) in self.traffic() {
                    h2 {
                        (traffic.name) " "
                        small { (share(figures.on_time, figures.valid)) " of " (indicatif::HumanCount(figures.valid)) " on time" }
                    }
                    p { (terms_and_times(traffic, figures)) }
                    @if let Some(failures) = failures_in_words(figures) {
                        p.why { @if figures.on_time < figures.valid || !not_braked_at_s(figures).is_empty() { "Not on time: " } (failures) }
                    }
                    div.chart { (Chart::new(traffic, figures, self.seconds).draw(strikes)) }
                }
                @if let [head, rows @ ..] = &faults[..] {
                    @if !rows.is_empty() {
                        h2 { "Faults" }
                        p { "A fault is charged only with the failures that it can have reached, beyond the rate without it." }
                        table #faults {
                            thead { tr { @for cell in head { th { (cell) } } } }
                            tbody {
                                @for (number, row) in (1..).zip(rows) {
                                    tr {
                                        th { @if number <= strikes.len() { (number) ". " } (row[0]) }
                                        @for (head, cell) in head.iter().zip(row).skip(1) { td data-head=(head) { (cell) } }
                                    }
                                }
                            }
                        }
                    }
                }
                h2 { "Costs" }
                pre { (std::fmt::from_fn(|f| self.write_costs(f)).to_string().trim()) }
            }
        };
        page.into_string()
    }
}

fn terms_and_times(traffic: &Traffic, figures: &TrafficFigures) -> String {
    let Percentiles { p50_ms, p99_ms, p999_ms, max_ms } = figures.latency;
    let failed = if figures.valid == 0 { "-" } else { "failed" };
    let [p50, p99, p999, max] =
        [p50_ms, p99_ms, p999_ms, max_ms].map(|ms| ms.map_or(failed.into(), |ms| format!("{ms:.1}\u{a0}ms")));
    let (priority, deadline) = (&figures.priority, traffic.deadline);
    format!("{priority}, deadline {deadline:?}. Median {p50}, p99 {p99}, p99.9 {p999}, slowest {max}.")
}

fn not_braked_at_s(figures: &TrafficFigures) -> &[f64] {
    figures.brakes.as_ref().map_or(&[], |brakes| &brakes.not_braked_at_s)
}

fn percent(x: f64) -> String {
    format!("{x:.1}%")
}

/// Time across, and latency upward on a scale of decades.
struct Chart<'a> {
    moments: &'a [Moment],
    not_braked_at_s: &'a [f64],
    deadline_ms: f64,
    seconds: f64,
    decades: (i32, i32),
}

impl<'a> Chart<'a> {
    fn new(traffic: &Traffic, figures: &'a TrafficFigures, seconds: f64) -> Self {
        let deadline_ms = traffic.deadline.as_secs_f64() * 1e3;
        let medians = figures.timeline.iter().filter_map(|moment| moment.latency.p50_ms);
        let least = medians.fold(deadline_ms / 10.0, f64::min).max(deadline_ms / 1e5);
        let decades = (least.log10().floor() as i32, deadline_ms.log10().ceil() as i32);
        Self {
            moments: &figures.timeline,
            not_braked_at_s: not_braked_at_s(figures),
            deadline_ms,
            seconds,
            decades,
        }
    }

    fn x(&self, seconds: f64) -> f64 {
        ((seconds / self.seconds).clamp(0.0, 1.0) * 1000.0).round() / 10.0
    }

    fn y(&self, ms: f64) -> f64 {
        let height = (ms.log10() - f64::from(self.decades.0)) / f64::from(self.decades.1 - self.decades.0);
        (BOTTOM - (BOTTOM - TOP) * height.clamp(0.0, 1.0)).round()
    }

    /// Where a moment begins and ends. All are equally long.
    fn extent(&self, moment: &Moment) -> (f64, f64) {
        let length = self.moments.get(1).map_or(self.seconds, |second| second.at_s);
        (self.x(moment.at_s), self.x(moment.at_s + length))
    }

    /// In steps, since a slope would seem to rise before the fault that caused it.
    fn line(&self, pick: fn(&Percentiles) -> Option<f64>) -> String {
        let mut pen = 'M';
        let offered = self.moments.iter().filter(|moment| moment.valid > 0);
        let points = offered.filter_map(|moment| {
            let ms = pick(&moment.latency);
            let pen = std::mem::replace(&mut pen, if ms.is_some() { 'L' } else { 'M' });
            let (from, until) = self.extent(moment);
            Some(format!("{pen}{from} {}H{until}", self.y(ms?)))
        });
        points.collect()
    }

    /// Where each label begins, and its text. Faults that begin too close together share one, by their numbers.
    fn labels(&self, faults: &[FaultFigures]) -> Vec<(f64, String)> {
        let mut starts: Vec<_> =
            (1..).zip(faults).map(|(number, it)| (self.x(it.at_s), number, &it.action)).collect();
        starts.sort_by(|a, b| a.0.total_cmp(&b.0));
        let width = |text: &str| CHARACTER * (text.chars().count() + 1) as f64;
        let (mut labels, mut rest) = (Vec::new(), &starts[..]);
        while let [(x, first, action), ..] = *rest {
            let mut texts = [(1, format!("{first}. {action}")), (1, first.to_string())]
                .into_iter()
                .chain((2..=rest.len()).map(|count| (count, format!("{first}–{}", rest[count - 1].1))));
            // A number may reach into the margin.
            let fits = |(count, text): &(usize, String)| match rest.get(*count) {
                Some(next) => x + width(text) <= next.0,
                None => x + width(text) <= 100.0 || !text.contains('.'),
            };
            let (count, text) = texts.find(fits).expect("a label for all that are left fits");
            labels.push((x.min(108.0 - width(&text)), text));
            rest = &rest[count..];
        }
        labels
    }

    fn draw(&self, faults: &[FaultFigures]) -> Markup {
        let deadline = self.y(self.deadline_ms);
        html! {
            svg role="img" aria-label="Latency over time" {
                @for ms in (self.decades.0..=self.decades.1).map(|decade| 10_f64.powi(decade)) {
                    line.grid x1="0" x2="100%" y1=(self.y(ms)) y2=(self.y(ms)) {}
                    text x="-6" y=(self.y(ms) + 4.0) text-anchor="end" { (ms as f32) " ms" }
                }
                @for seconds in (0..=5).map(|fifth| self.seconds * f64::from(fifth) / 5.0) {
                    text x=(percent(self.x(seconds))) y=(HEIGHT - 4.0) text-anchor="middle" { (seconds as f32) " s" }
                }
                @for fault in faults {
                    @let (from, until) = (self.x(fault.at_s), self.x(fault.until_s));
                    rect.fault x=(percent(from)) width=(percent((until - from).max(0.3))) y=(TOP) height=(BOTTOM - TOP) {
                        title { (fault.action) }
                    }
                }
                @for (x, text) in self.labels(faults) {
                    text.label x=(percent(x)) y="12" { (text) }
                }
                line.deadline x1="0" x2="100%" y1=(deadline) y2=(deadline) {}
                text x="100%" y=(deadline - 4.0) text-anchor="end" { "deadline " (self.deadline_ms as f32) " ms" }
                svg viewBox={ "0 0 100 " (HEIGHT) } preserveAspectRatio="none" {
                    @for (class, pick) in SERIES {
                        path class=(class) d=(self.line(pick)) {}
                    }
                }
                @for moment in self.moments.iter().filter(|moment| moment.on_time < moment.valid) {
                    @let (from, until) = self.extent(moment);
                    rect.failed x=(percent(from)) y=(TOP - 10.0) width=(percent((until - from).max(0.6))) height="5" {
                        title { (moment.valid - moment.on_time) " of " (moment.valid) " not on time" }
                    }
                }
                @for stops in self.not_braked_at_s.chunk_by(|a, b| self.x(*a) == self.x(*b)) {
                    circle.failed cx=(percent(self.x(stops[0]))) cy=(TOP + 2.0) r="3" {
                        title { (stops.len()) " did not brake" }
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidegate_check::Verdict;
    use tidegate_scenario::Scenario;

    use crate::report::{Mode, Report};

    #[test]
    fn a_name_stays_text() {
        let file =
            "name = '<script>'\nduration = '1s'\ncluster.nodes = 3\nterminal = { zones = 1, planners = 1 }";
        let scenario = Scenario::parse("test", file).unwrap();
        let page = Report::new(&scenario, Mode::Virtual, Verdict::default(), &Default::default()).to_html();
        assert!(page.contains("&lt;script&gt;") && !page.contains("<script"));
    }
}
