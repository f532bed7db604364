//! The report as one page that needs no other file and runs no script.

use maud::{DOCTYPE, Markup, PreEscaped, html};
use tidegate_check::{Moment, Percentiles, TrafficFigures};
use tidegate_scenario::{Incident, Traffic};

use super::{Conclusion, Report, summary::share};

const STYLE: &str = "
body { font: 15px system-ui, sans-serif; max-width: 62rem; margin: 2rem auto; padding: 0 1rem; color: #1c2430 }
h2 { font-size: 1rem; margin: 1.6rem 0 0 } small { font-weight: normal; color: #586374 }
pre { background: #f4f6f8; padding: 1rem; overflow-x: auto; font-size: 13px }
svg { width: 100% } text { font-size: 11px; fill: #586374 } path { fill: none; stroke-width: 1.5 }
.kept { color: #17753b } .failed { color: #c4261d; fill: #c4261d } .fault { color: #a86a00; fill: #f0a020 }
rect.fault { opacity: 0.2 } .grid { stroke: #e1e5ea } .deadline { stroke: #c4261d; stroke-dasharray: 5 4 }
.p50 { stroke: #1f5fbf; color: #1f5fbf } .p99 { stroke: #12968a; color: #12968a } .max { stroke: #8a8f98; color: #6b7078 }
";

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 180.0;
const LEFT: f64 = 62.0;
const RIGHT: f64 = WIDTH - 20.0;
const TOP: f64 = 28.0;
const BOTTOM: f64 = HEIGHT - 20.0;
/// More labels than this would overlap.
const FAULTS_LABELLED: usize = 12;

type Series = (&'static str, fn(&Percentiles) -> Option<f64>);
const SERIES: [Series; 3] = [("max", |at| at.max_ms), ("p99", |at| at.p99_ms), ("p50", |at| at.p50_ms)];

impl Report {
    pub fn to_html(&self) -> String {
        let (incidents, conclusion) = (self.scenario.incidents(), self.conclusion());
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width";
                title { "Drill: " (self.name) }
                style { (PreEscaped(STYLE)) }
                h1 { "Drill: " (self.name) }
                p class=(if conclusion == Conclusion::PromisesKept { "kept" } else { "failed" }) {
                    strong { (conclusion.in_words()) }
                }
                @for line in self.stops_in_words() {
                    p { (line) }
                }
                p {
                    "Latency by the time at which operations were due: "
                    b.p50 { "median" } ", " b.p99 { "99th percentile" } " and " b.max { "slowest" } ". "
                    b.fault { "Shading" } " is a fault. A " b.failed { "red mark" }
                    " shows where some were not on time; a line breaks off where its percentile failed."
                }
                @for (traffic, figures) in self.traffic() {
                    h2 {
                        (traffic.name) " "
                        small { (share(figures.on_time, figures.valid)) " of " (indicatif::HumanCount(figures.valid)) " on time" }
                    }
                    (Chart::new(traffic, figures, self.seconds).draw(&incidents))
                }
                h2 { "Summary" }
                pre { (self) }
            }
        };
        page.into_string()
    }
}

/// Time across, and latency upward on a scale of decades.
struct Chart<'a> {
    moments: &'a [Moment],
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
        Self { moments: &figures.timeline, deadline_ms, seconds, decades }
    }

    fn x(&self, seconds: f64) -> f64 {
        (LEFT + (RIGHT - LEFT) * (seconds / self.seconds).clamp(0.0, 1.0)).round()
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

    fn draw(&self, incidents: &[Incident]) -> Markup {
        let deadline = self.y(self.deadline_ms);
        html! {
            svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label="Latency over time" {
                @for ms in (self.decades.0..=self.decades.1).map(|decade| 10_f64.powi(decade)) {
                    line.grid x1=(LEFT) x2=(RIGHT) y1=(self.y(ms)) y2=(self.y(ms)) {}
                    text x=(LEFT - 6.0) y=(self.y(ms) + 4.0) text-anchor="end" { (ms as f32) " ms" }
                }
                @for seconds in (0..=10).map(|tenth| self.seconds * f64::from(tenth) / 10.0) {
                    text x=(self.x(seconds)) y=(HEIGHT - 4.0) text-anchor="middle" { (seconds as f32) " s" }
                }
                @for incident in incidents {
                    @let (from, until) = (self.x(incident.at.as_secs_f64()), self.x(incident.until.as_secs_f64()));
                    rect.fault x=(from) width=((until - from).max(1.0)) y=(TOP) height=(BOTTOM - TOP) {
                        title { (incident.effect.name()) }
                    }
                    @if incidents.len() <= FAULTS_LABELLED {
                        text x=(from) y="12" { (incident.effect.name()) }
                    }
                }
                line.deadline x1=(LEFT) x2=(RIGHT) y1=(deadline) y2=(deadline) {}
                text x=(RIGHT) y=(deadline - 4.0) text-anchor="end" { "deadline " (self.deadline_ms as f32) " ms" }
                @for (class, pick) in SERIES {
                    path class=(class) d=(self.line(pick)) {}
                }
                @for moment in self.moments.iter().filter(|moment| moment.on_time < moment.valid) {
                    @let (from, until) = self.extent(moment);
                    rect.failed x=(from) y=(TOP - 10.0) width=((until - from).max(3.0)) height="5" {
                        title { (moment.valid - moment.on_time) " of " (moment.valid) " not on time" }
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
