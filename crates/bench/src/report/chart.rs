//! Draws the time series as SVG panels on one time axis.

use maud::{Markup, html};

use super::{Report, WindowReport};

const WIDTH: f64 = 1000.0;
const LEFT_MARGIN: f64 = 56.0;
const RIGHT_MARGIN: f64 = 20.0;
const TOP_MARGIN: f64 = 26.0;
const TITLE_HEIGHT: f64 = 34.0;
const PLOT_HEIGHT: f64 = 104.0;
const PANEL_HEIGHT: f64 = TITLE_HEIGHT + PLOT_HEIGHT;
const AXIS_HEIGHT: f64 = 26.0;

/// A name and each window's value. A window without a value leaves a gap in the line.
pub(super) struct Series(&'static str, Vec<Option<f64>>);

impl Series {
    pub fn new(
        report: &Report,
        name: &'static str,
        get_value: impl Fn(&WindowReport) -> Option<f64>,
    ) -> Self {
        Self(name, report.time_series.iter().map(get_value).collect())
    }
}

/// One plot. An infinite value, which stands for failed requests, is marked at its top.
pub(super) struct Panel {
    pub title: &'static str,
    pub series: Vec<Series>,
    pub limit: Option<f64>,
    pub is_logarithmic: bool,
}

/// A vertical axis from its first tick to its last.
struct Axis {
    ticks: Vec<f64>,
    is_logarithmic: bool,
}

impl Axis {
    fn new(panel: &Panel) -> Self {
        let values = panel.series.iter().flat_map(|series| series.1.iter().flatten().copied());
        let values = values.chain(panel.limit).filter(|value| value.is_normal());
        let largest = values.clone().reduce(f64::max).unwrap_or(1.0);
        let ticks = if panel.is_logarithmic {
            let lowest_exponent = values.fold(largest, f64::min).log10().floor() as i32;
            let exponents = lowest_exponent..=largest.log10().floor() as i32 + 1;
            exponents.map(|exponent| 10f64.powi(exponent)).collect()
        } else {
            let step = choose_step(largest, 4.0);
            (0..=(largest / step).ceil() as u32).map(|index| f64::from(index) * step).collect()
        };
        Self { ticks, is_logarithmic: panel.is_logarithmic }
    }

    fn get_y(&self, value: f64) -> f64 {
        let transform = |value: f64| if self.is_logarithmic { value.ln() } else { value };
        let (low, high) = (transform(self.ticks[0]), transform(self.ticks[self.ticks.len() - 1]));
        let fraction = ((transform(value) - low) / (high - low)).clamp(0.0, 1.0);
        round_to_thousandths(PANEL_HEIGHT - fraction * PLOT_HEIGHT)
    }
}

/// Returns the smallest round step that covers `range` in at most `max_step_count` steps.
fn choose_step(range: f64, max_step_count: f64) -> f64 {
    let least_step = (range / max_step_count).max(0.001);
    let magnitude = 10f64.powf(least_step.log10().floor());
    let mut steps = [1.0, 2.0, 5.0].into_iter().map(|factor| factor * magnitude);
    steps.find(|step| *step >= least_step).unwrap_or(10.0 * magnitude)
}

fn round_to_thousandths(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

struct Chart<'a> {
    report: &'a Report,
    duration_seconds: f64,
}

pub(super) fn render_chart(report: &Report, panels: &[Panel]) -> Markup {
    let duration_seconds = report.scaled_workload.get_duration().as_secs_f64();
    let chart = Chart { report, duration_seconds };
    let bottom = TOP_MARGIN + PANEL_HEIGHT * panels.len() as f64;
    let step = choose_step(duration_seconds, 12.0);
    let ticks = (0..=(duration_seconds / step) as u32).map(|index| f64::from(index) * step);
    html! {
        svg viewBox={ "0 0 " (WIDTH) " " (bottom + AXIS_HEIGHT) } role="img" aria-label="Time series" {
            @for phase in &report.phases {
                @let x = chart.get_x(phase.start_seconds);
                @let width = chart.get_x(phase.start_seconds + phase.duration_seconds) - x;
                svg x=(x) width=((width - 2.0).max(1.0)) height="22" {
                    rect.phase width="100%" height="22" rx="3" {}
                    text.label x="50%" y="15" text-anchor="middle" { (phase.name) }
                }
            }
            @for (index, panel) in panels.iter().enumerate() {
                g transform={ "translate(0 " (TOP_MARGIN + PANEL_HEIGHT * index as f64) ")" } {
                    (chart.render_panel(panel))
                }
            }
            @for tick in ticks {
                text x=(chart.get_x(tick)) y=(bottom + 18.0) text-anchor="middle" {
                    (round_to_thousandths(tick)) " s"
                }
            }
        }
    }
}

impl Chart<'_> {
    fn get_x(&self, seconds: f64) -> f64 {
        let fraction = (seconds / self.duration_seconds).min(1.0);
        round_to_thousandths(LEFT_MARGIN + fraction * (WIDTH - LEFT_MARGIN - RIGHT_MARGIN))
    }

    fn render_panel(&self, panel: &Panel) -> Markup {
        let (axis, right) = (Axis::new(panel), WIDTH - RIGHT_MARGIN);
        html! {
            text.label x=(LEFT_MARGIN) y=(TITLE_HEIGHT - 8.0) { (panel.title) }
            text x=(right) y=(TITLE_HEIGHT - 8.0) text-anchor="end" {
                @for (index, series) in panel.series.iter().enumerate() {
                    tspan class={ "series" (index) } dx="14" { "● " (series.0) }
                }
                @if panel.limit.is_some() { tspan.alert dx="14" { "- - limit" } }
            }
            @for fault in &self.report.faults {
                @let x = self.get_x(fault.start_seconds);
                @let width = (self.get_x(fault.end_seconds) - x).max(2.0);
                rect.fault x=(x) y=(TITLE_HEIGHT) width=(width) height=(PLOT_HEIGHT) {
                    title { (fault.action) " " (fault.target) }
                }
            }
            @for tick in &axis.ticks {
                @let y = axis.get_y(*tick);
                line.grid x1=(LEFT_MARGIN) x2=(right) y1=(y) y2=(y) {}
                text x=(LEFT_MARGIN - 8.0) y=(y + 4.0) text-anchor="end" { (round_to_thousandths(*tick)) }
            }
            @if let Some(y) = panel.limit.map(|limit| axis.get_y(limit)) {
                line.limit x1=(LEFT_MARGIN) x2=(right) y1=(y) y2=(y) {}
            }
            @for (index, series) in panel.series.iter().enumerate().rev() {
                g class={ "series" (index) } { (self.render_series(series, &axis)) }
            }
        }
    }

    fn render_series(&self, series: &Series, axis: &Axis) -> Markup {
        let (mut path, mut failure_xs, mut is_line_open) = (String::new(), Vec::new(), false);
        for (window, value) in self.report.time_series.iter().zip(&series.1) {
            let x = self.get_x(window.start_seconds + window.duration_seconds / 2.0);
            match value.map(|value| axis.get_y(value)) {
                Some(y) if is_line_open => path += &format!("L{x:.1} {y:.1}"),
                // The segment of length 0 makes an isolated value visible.
                Some(y) => path += &format!("M{x:.1} {y:.1}h0"),
                None => {}
            }
            is_line_open = value.is_some();
            failure_xs.extend(value.is_some_and(f64::is_infinite).then_some(x));
        }
        html! {
            path d=(path) {}
            @for x in failure_xs {
                circle.alert cx=(x) cy=(TITLE_HEIGHT) r="3" { title { "over 1% of requests failed" } }
            }
        }
    }
}
