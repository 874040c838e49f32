//! Lines over time, in panels that share a time axis, as SVG.

use std::error::Error;
use std::ops::Range;

use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use super::brief;
use super::figures::largest;

const WIDTH: u32 = 960;
const PANEL_HEIGHT: u32 = 280;
const HEADING_HEIGHT: u32 = 52;
const LEFT: i32 = 56;
const FONT: &str = "sans-serif";

/// Okabe and Ito's colours, which the colour-blind can tell apart.
const COLOURS: [RGBColor; 7] = [
    RGBColor(0x00, 0x72, 0xb2),
    RGBColor(0xd5, 0x5e, 0x00),
    RGBColor(0x00, 0x9e, 0x73),
    RGBColor(0xcc, 0x79, 0xa7),
    RGBColor(0xe6, 0x9f, 0x00),
    RGBColor(0x56, 0xb4, 0xe9),
    RGBColor(0x55, 0x55, 0x55),
];

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Drawn = Result<(), Box<dyn Error>>;

pub struct Plot {
    /// The time at the left edge and at the right. The warm-up comes before 0.
    pub span_s: Range<f64>,
    pub faults_s: Vec<Range<f64>>,
    pub panels: Vec<Panel>,
}

pub struct Panel {
    pub title: &'static str,
    pub logarithmic: bool,
    pub lines: Vec<Line>,
}

pub struct Line {
    pub name: String,
    /// One for each second from the left edge. The line breaks where there is none.
    pub values: Vec<Option<f64>>,
}

impl Plot {
    /// Lines that never leave zero are left out, and so are panels with no others.
    pub fn into_svg(mut self) -> String {
        self.panels.retain_mut(|panel| {
            panel.lines.retain(|line| line.values.iter().flatten().any(|value| *value > 0.0));
            !panel.lines.is_empty()
        });
        let mut svg = String::new();
        self.draw(&mut svg).expect("a string takes any drawing");
        svg
    }

    fn draw(&self, svg: &mut String) -> Drawn {
        let count = self.panels.len().max(1);
        let page = SVGBackend::with_string(svg, (WIDTH, PANEL_HEIGHT * count as u32)).into_drawing_area();
        page.fill(&WHITE)?;
        for (panel, area) in self.panels.iter().zip(page.split_evenly((count, 1))) {
            let (heading, body) = area.split_vertically(HEADING_HEIGHT);
            draw_heading(&heading, panel)?;
            let values = || panel.lines.iter().flat_map(|line| line.values.iter().flatten().copied());
            let highest = largest(values()).unwrap_or(1.0);
            if panel.logarithmic {
                let lowest = values().fold(highest, f64::min).max(0.01).log10().floor();
                let range = 10f64.powf(lowest)..10f64.powf(highest.log10().ceil().max(lowest + 1.0));
                self.draw_lines(&body, range.log_scale(), &panel.lines)?;
            } else {
                self.draw_lines(&body, 0.0..highest * 1.1, &panel.lines)?;
            }
        }
        Ok(page.present()?)
    }

    fn draw_lines<Axis>(&self, area: &Area, axis: Axis, lines: &[Line]) -> Drawn
    where
        Axis: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    {
        let mut chart = ChartBuilder::on(area)
            .margin_top(8)
            .margin_right(24)
            .x_label_area_size(28)
            .y_label_area_size(LEFT)
            .build_cartesian_2d(self.span_s.clone(), axis)?;
        chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.12))
            .label_style((FONT, 15))
            .y_labels(7)
            .x_label_formatter(&|time_s| format!("{time_s} s"))
            .y_label_formatter(&|value| brief(*value))
            .draw()?;

        let Range { start: bottom, end: top } = chart.y_range();
        let band = |during_s: &Range<f64>, colour: RGBAColor| {
            let end_s = during_s.end.max(during_s.start + (self.span_s.end - self.span_s.start) / 500.0);
            Rectangle::new([(during_s.start, bottom), (end_s, top)], colour.filled())
        };
        chart.draw_series([band(&(self.span_s.start..0.0), BLACK.mix(0.05))])?;
        let mut free_x = 0;
        for (number, fault_s) in (1..).zip(&self.faults_s) {
            chart.draw_series([band(fault_s, RED.mix(0.1))])?;
            let corner = (fault_s.start, top);
            if chart.backend_coord(&corner).0 >= free_x {
                let style = (FONT, 15).into_font().color(&RED);
                chart.draw_series([Text::new(number.to_string(), corner, style)])?;
                free_x = chart.backend_coord(&corner).0 + 22;
            }
        }

        for (place, (line, colour)) in lines.iter().zip(COLOURS.iter().cycle()).enumerate() {
            // The first line is broad, so that it shows under another with the same values.
            let style = colour.filled().stroke_width(if place == 0 { 4 } else { 2 });
            let point = |(second, value): (usize, &Option<f64>)| {
                Some((self.span_s.start + second as f64 + 0.5, (*value)?.max(bottom)))
            };
            let points: Vec<_> = line.values.iter().enumerate().map(point).collect();
            for stretch in points.split(Option::is_none).filter(|stretch| !stretch.is_empty()) {
                let dot_size = if stretch.len() == 1 { 2 } else { 0 };
                chart.draw_series(
                    LineSeries::new(stretch.iter().flatten().copied(), style).point_size(dot_size),
                )?;
            }
        }
        Ok(())
    }
}

/// The legend is a row under the title, where it can hide no line.
fn draw_heading(area: &Area, panel: &Panel) -> Drawn {
    area.draw(&Text::new(panel.title, (LEFT, 12), (FONT, 19, FontStyle::Bold)))?;
    let mut x = LEFT;
    for (line, colour) in panel.lines.iter().zip(COLOURS.iter().cycle()) {
        area.draw(&Rectangle::new([(x, 40), (x + 16, 43)], colour.filled()))?;
        area.draw(&Text::new(&*line.name, (x + 21, 36), (FONT, 15)))?;
        x += 36 + 7 * line.name.len() as i32;
    }
    Ok(())
}
