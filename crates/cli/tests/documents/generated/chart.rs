//! The README's chart: a row for each load and system, with its p99 on the left and its CPU on the right.

use std::collections::BTreeMap;
use std::error::Error;

use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};
use serde::Deserialize;

const WIDTH: u32 = 900;
const ROW_HEIGHT: u32 = 21;
const FONT: &str = "sans-serif";
const GREY: RGBColor = RGBColor(0x55, 0x55, 0x55);

/// Each system, in the order of its rows.
const SYSTEMS: [(&str, RGBColor); 3] = [
    ("Sennit", RGBColor(0x00, 0x72, 0xb2)),
    ("Kafka", RGBColor(0xd5, 0x5e, 0x00)),
    ("Kafka, fsync", RGBColor(0x8a, 0x4b, 0x7c)),
];
/// Each load has a row for each system, and a gap.
const ROWS_PER_LOAD: u32 = SYSTEMS.len() as u32 + 1;

/// A run that acknowledged less than this share of its load fell behind. Its p99 is then only the length of a queue.
const KEPT_UP: f64 = 0.97;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Data {
    title: String,
    notes: Vec<String>,
    runs: Vec<Run>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Run {
    system: String,
    offered_per_s: Option<u64>,
    acked_per_s: Option<f64>,
    p99_ms: Option<f64>,
    cpu_s_per_million: f64,
}

impl Run {
    fn acked_per_s(&self) -> f64 {
        self.acked_per_s.or(self.offered_per_s.map(|rate| rate as f64)).expect("a run has some rate")
    }

    fn cores(&self) -> f64 {
        self.cpu_s_per_million * self.acked_per_s() / 1e6
    }
}

pub fn draw(data: &str) -> Result<String, Box<dyn Error>> {
    let data: Data = toml::from_str(data)?;
    let mut loads = BTreeMap::<u64, Vec<&Run>>::new();
    for run in &data.runs {
        assert!(SYSTEMS.iter().any(|(name, _)| *name == run.system), "unknown system {}", run.system);
        loads.entry(run.offered_per_s.unwrap_or(u64::MAX)).or_default().push(run);
    }
    let rows = ROWS_PER_LOAD * loads.len() as u32;
    let (top, body_height) = (72, ROW_HEIGHT * rows + 26);
    let height = top + body_height + 20 * data.notes.len() as u32 + 20;

    let mut svg = String::new();
    let page = SVGBackend::with_string(&mut svg, (WIDTH, height)).into_drawing_area();
    page.fill(&WHITE)?;
    page.draw(&Text::new(&*data.title, (16, 14), (FONT, 22, FontStyle::Bold)))?;
    for (x, heading) in
        [(16, "Appends a second"), (260, "p99 of an append (log scale)"), (680, "Server cores in use")]
    {
        page.draw(&Text::new(heading, (x, 52), (FONT, 16, FontStyle::Bold)))?;
    }
    for (line, note) in (0..).zip(&data.notes) {
        page.draw(&Text::new(&**note, (16, (top + body_height) as i32 + 20 + 20 * line), label(&GREY, 15)))?;
    }

    let longest_ms = data.runs.iter().filter_map(|run| run.p99_ms).fold(1.0, f64::max);
    let most_cores = data.runs.iter().map(Run::cores).fold(1.0, f64::max);
    let (left, right) = (
        page.clone().shrink((260, top), (390, body_height)),
        page.clone().shrink((680, top), (204, body_height)),
    );
    let down = || f64::from(rows)..0.0;
    let mut waits = ChartBuilder::on(&left)
        .x_label_area_size(26)
        .build_cartesian_2d((1.0..longest_ms * 25.0).log_scale(), down())?;
    let mut cores =
        ChartBuilder::on(&right).x_label_area_size(26).build_cartesian_2d(0.0..most_cores * 1.25, down())?;
    let (grid, ticks) = (BLACK.mix(0.08), (FONT, 15).into_font().color(&GREY));
    waits
        .configure_mesh()
        .disable_y_mesh()
        .max_light_lines(0)
        .bold_line_style(grid)
        .axis_style(GREY)
        .label_style(ticks.clone())
        .x_label_formatter(&|ms| duration(*ms))
        .draw()?;
    cores
        .configure_mesh()
        .disable_y_mesh()
        .max_light_lines(0)
        .bold_line_style(grid)
        .axis_style(GREY)
        .label_style(ticks)
        .x_labels(5)
        .x_label_formatter(&|cores| cores.to_string())
        .draw()?;

    for (group, (&offered, runs)) in (0..).zip(&loads) {
        let y_of = |row: f64| top as i32 + (row * f64::from(ROW_HEIGHT)) as i32;
        let name = if offered == u64::MAX { "Flat out".into() } else { rate(offered as f64) };
        page.draw(&Text::new(name, (16, y_of(f64::from(ROWS_PER_LOAD * group) + 1.0)), label(&BLACK, 18)))?;
        for (place, (system, colour)) in (1..).zip(&SYSTEMS) {
            let row = f64::from(ROWS_PER_LOAD * group + place);
            let runs: Vec<_> = runs.iter().copied().filter(|run| run.system == *system).collect();
            page.draw(&Text::new(*system, (140, y_of(row)), label(colour, 17)))?;
            let Some(acked) = median(runs.iter().map(|run| run.acked_per_s())) else { continue };
            let text = |at: f64, text: String| {
                EmptyElement::at((at, row)) + Text::new(text, (10, 0), label(colour, 16))
            };

            if acked < KEPT_UP * offered as f64 {
                let verb = if offered == u64::MAX { "reached" } else { "fell behind, at" };
                waits.draw_series([text(1.0, format!("{verb} {} a second", rate(acked)))])?;
            } else {
                let p99s = || runs.iter().filter_map(|run| run.p99_ms);
                let (best, worst) = (p99s().fold(f64::MAX, f64::min), p99s().fold(0.0, f64::max));
                waits.draw_series(LineSeries::new(
                    [(best, row), (worst, row)],
                    colour.mix(0.4).stroke_width(2),
                ))?;
                waits.draw_series(p99s().map(|ms| Circle::new((ms, row), 4, colour.filled())))?;
                waits
                    .draw_series(median(p99s()).map(|ms| text(worst, format!("median {}", duration(ms)))))?;
            }

            let used = median(runs.iter().map(|run| run.cores())).expect("there are runs");
            cores.draw_series([Rectangle::new([(0.0, row - 0.3), (used, row + 0.3)], colour.filled())])?;
            cores.draw_series([text(used, format!("{used:.1}"))])?;
        }
    }
    page.present()?;
    drop((waits, cores));
    drop((left, right, page));
    Ok(svg)
}

fn label(colour: &RGBColor, size: u32) -> TextStyle<'static> {
    (FONT, size).into_font().color(colour).pos(Pos::new(HPos::Left, VPos::Center))
}

fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    Some((values.get(values.len() / 2)? + values[(values.len() - 1) / 2]) / 2.0)
}

fn duration(ms: f64) -> String {
    match ms {
        1000.0.. => format!("{} s", (ms / 100.0).round() / 10.0),
        10.0.. => format!("{ms:.0} ms"),
        _ => format!("{} ms", (ms * 10.0).round() / 10.0),
    }
}

fn rate(per_s: f64) -> String {
    if per_s >= 1e6 {
        format!("{} million", (per_s / 1e5).round() / 10.0)
    } else {
        format!("{:.0},000", per_s / 1e3)
    }
}
