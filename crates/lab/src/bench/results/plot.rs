//! Lines over time, as SVG.

use std::fmt;
use std::ops::Range;

use super::brief;
use super::figures::largest;

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 250.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = WIDTH - 16.0;
const TOP: f64 = 18.0;
const BOTTOM: f64 = HEIGHT - 24.0;
/// Okabe and Ito's colours, which the colour-blind can tell apart.
const COLOURS: [&str; 7] = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#555555"];

pub struct Plot<'a> {
    pub title: &'a str,
    pub logarithmic: bool,
    /// The time at the left edge and at the right. The warm-up comes before 0.
    pub span_s: Range<f64>,
    pub faults_s: &'a [Range<f64>],
    pub lines: Vec<Line>,
}

pub struct Line {
    pub name: String,
    /// One for each second from the left edge. The line breaks where there is none.
    pub values: Vec<Option<f64>>,
}

/// The vertical axis. Its first tick is at the bottom, and its last at the top.
struct Axis {
    ticks: Vec<f64>,
    logarithmic: bool,
}

impl fmt::Display for Plot<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lines = self.lines.iter().filter(|line| line.values.iter().flatten().any(|value| *value > 0.0));
        let lines: Vec<_> = lines.zip(COLOURS.iter().cycle()).collect();
        if lines.is_empty() {
            return Ok(());
        }
        writeln!(f, "<h2>{}</h2><p class=legend>", self.title)?;
        for (line, colour) in &lines {
            writeln!(f, "<span><i style='background:{colour}'></i>{}</span>", escape(&line.name))?;
        }
        writeln!(f, "</p><svg viewBox='0 0 {WIDTH} {HEIGHT}' role='img' aria-label='{}'>", self.title)?;
        let values = lines.iter().flat_map(|(line, _)| line.values.iter().flatten().copied());
        let axis = Axis::covering(values, self.logarithmic);
        self.draw_background(f, &axis)?;
        for (place, (line, colour)) in lines.iter().enumerate() {
            // The first line is broad, so that it shows under another with the same values.
            let width = if place == 0 { 3.5 } else { 1.5 };
            write!(f, "<path class='line' stroke='{colour}' stroke-width='{width}' d='")?;
            for (index, value) in line.values.iter().enumerate() {
                let Some(value) = value else { continue };
                let (x, y) = (self.x(self.span_s.start + index as f64 + 0.5), axis.y(*value));
                let joined = index > 0 && line.values[index - 1].is_some();
                // A step of no length shows a lone point as a dot.
                write!(f, "{}{x:.1} {y:.1}h0", if joined { 'L' } else { 'M' })?;
            }
            writeln!(f, "'/>")?;
        }
        writeln!(f, "</svg>")
    }
}

impl Plot<'_> {
    fn draw_background(&self, f: &mut fmt::Formatter<'_>, axis: &Axis) -> fmt::Result {
        let band = |class: &str, during_s: &Range<f64>| {
            let (x, height) = (self.x(during_s.start), BOTTOM - TOP);
            let width = (self.x(during_s.end) - x).max(1.5);
            format!("<rect class='{class}' x='{x:.1}' y='{TOP}' width='{width:.1}' height='{height}'/>")
        };
        writeln!(f, "{}", band("warm", &(self.span_s.start..0.0)))?;
        let mut free_x = 0.0;
        for (number, fault_s) in (1..).zip(self.faults_s) {
            writeln!(f, "{}", band("fault", fault_s))?;
            let x = self.x(fault_s.start);
            if x >= free_x {
                writeln!(f, "<text class='number' x='{x:.1}' y='{}'>{number}</text>", TOP - 4.0)?;
                free_x = x + 22.0;
            }
        }
        for tick in &axis.ticks {
            let (x, y, label) = (LEFT - 6.0, axis.y(*tick), brief(*tick));
            writeln!(f, "<path class='grid' d='M{LEFT} {y:.1}H{RIGHT}'/>")?;
            writeln!(f, "<text x='{x}' y='{y:.1}' dy='4' text-anchor='end'>{label}</text>")?;
        }
        let step_s = round_step(self.span_s.end / 12.0).max(1.0);
        for time_s in (0..=self.span_s.end as usize).step_by(step_s as usize) {
            let (x, y) = (self.x(time_s as f64), HEIGHT - 6.0);
            writeln!(f, "<text x='{x:.1}' y='{y}' text-anchor='middle'>{time_s} s</text>")?;
        }
        Ok(())
    }

    fn x(&self, time_s: f64) -> f64 {
        let Range { start, end } = self.span_s;
        LEFT + (RIGHT - LEFT) * ((time_s - start) / (end - start)).clamp(0.0, 1.0)
    }
}

impl Axis {
    fn covering(values: impl Iterator<Item = f64> + Clone, logarithmic: bool) -> Self {
        let highest = largest(values.clone()).unwrap_or(1.0);
        let ticks = if logarithmic {
            let lowest = values.fold(highest, f64::min).max(0.01).log10().floor() as i32;
            (lowest..=(highest.log10().ceil() as i32).max(lowest + 1))
                .map(|power| 10f64.powi(power))
                .collect()
        } else {
            let step = round_step(highest / 5.0);
            (0..=(highest / step).ceil() as u32).map(|count| f64::from(count) * step).collect()
        };
        Self { ticks, logarithmic }
    }

    fn y(&self, value: f64) -> f64 {
        let scale = |value: f64| if self.logarithmic { value.log10() } else { value };
        let (bottom, top) = (scale(self.ticks[0]), scale(self.ticks[self.ticks.len() - 1]));
        BOTTOM - (BOTTOM - TOP) * ((scale(value) - bottom) / (top - bottom)).max(0.0)
    }
}

/// The least of 1, 2 or 5 times a power of ten that is no less than `step`.
fn round_step(step: f64) -> f64 {
    let power = 10f64.powf(step.log10().floor());
    power * [1.0, 2.0, 5.0].into_iter().find(|digit| digit * power >= step).unwrap_or(10.0)
}

pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
