//! SVG plots of p99 and the prefix hit rate, with one row for each workload.

use std::path::Path;

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use super::options::{LinksOptions, System};
use super::step::{Figures, MAX_P99_MS};
use super::summary::Summary;

const ROW_PIXELS: (u32, u32) = (1000, 380);
const FONT: (&str, u32) = ("sans-serif", 16);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

/// The points of one run, by load or by time.
struct Curve<'a> {
    system: System,
    has_label: bool,
    points: Vec<(f64, &'a Figures)>,
}

/// What the two panels of a workload share.
struct Row<'a> {
    caption: String,
    x_label: &'a str,
    curves: Vec<Curve<'a>>,
    /// Shaded ranges of the horizontal axis, with their names.
    bands: Vec<(f64, f64, &'a str)>,
}

fn get_color(system: System) -> RGBColor {
    match system {
        System::Kvfence => RGBColor(0x00, 0x72, 0xb2),
        System::KvfenceUncached => RGBColor(0x56, 0xb4, 0xe9),
        System::Memcached => RGBColor(0xe6, 0x9f, 0x00),
        System::MemcachedLru => RGBColor(0xd5, 0x5e, 0x00),
    }
}

impl Row<'_> {
    /// `limit` is drawn as a horizontal line. The panel without one has the legend.
    fn draw_panel<Y>(
        &self,
        area: &Area,
        (y_label, y_range): (&str, Y),
        limit: Option<f64>,
        get_y: fn(&Figures) -> f64,
    ) -> Result<()>
    where
        Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    {
        let max_x =
            self.curves.iter().flat_map(|curve| &curve.points).map(|point| point.0).fold(0.0, f64::max)
                * 1.04;
        let mut chart = ChartBuilder::on(area)
            .caption(&self.caption, FONT)
            .margin(12)
            .x_label_area_size(42)
            .y_label_area_size(58)
            .build_cartesian_2d(0.0..max_x, y_range)?;
        let format_value = |value: &f64| ((value * 100.0).round() / 100.0).to_string();
        chart
            .configure_mesh()
            .light_line_style(TRANSPARENT)
            .bold_line_style(BLACK.mix(0.08))
            .label_style(FONT)
            .x_label_formatter(&format_value)
            .y_label_formatter(&format_value)
            .x_desc(self.x_label)
            .y_desc(y_label)
            .draw()?;
        let y_range = chart.y_range();
        for &(start, end, name) in &self.bands {
            chart.draw_series([Rectangle::new(
                [(start, y_range.start), (end, y_range.end)],
                BLACK.mix(0.08).filled(),
            )])?;
            chart.draw_series([Text::new(name.to_owned(), (start, y_range.end), FONT)])?;
        }
        chart.draw_series(limit.map(|y| PathElement::new([(0.0, y), (max_x, y)], BLACK.mix(0.5))))?;
        for curve in &self.curves {
            let style = get_color(curve.system).filled().stroke_width(2);
            let points = curve
                .points
                .iter()
                .map(|&(x, figures)| (x, get_y(figures).clamp(y_range.start, y_range.end)));
            let series = chart.draw_series(LineSeries::new(points, style).point_size(2))?;
            if curve.has_label {
                series
                    .label(curve.system.get_name())
                    .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
            }
        }
        if limit.is_none() {
            chart
                .configure_series_labels()
                .position(SeriesLabelPosition::LowerLeft)
                .label_font(FONT)
                .draw()?;
        }
        Ok(())
    }
}

fn draw_rows(path: &Path, rows: &[Row]) -> Result<()> {
    let root = SVGBackend::new(path, (ROW_PIXELS.0, ROW_PIXELS.1 * rows.len() as u32)).into_drawing_area();
    root.fill(&WHITE)?;
    for (row, areas) in rows.iter().zip(root.split_evenly((rows.len(), 2)).chunks(2)) {
        let p99_axis = (
            "p99 restore latency, ms",
            (10.0..1500.0).log_scale().with_key_points(vec![10.0, 25.0, 50.0, 100.0, 250.0, 500.0, 1000.0]),
        );
        row.draw_panel(&areas[0], p99_axis, Some(MAX_P99_MS), |figures| figures.restore_ms.p99)?;
        row.draw_panel(&areas[1], ("prefix hit rate", 0.0..1.0), None, |figures| figures.prefix_hit_rate)?;
    }
    root.present().with_context(|| format!("cannot write {}", path.display()))
}

/// Writes the plots that the options name. Each run is one curve.
pub fn draw_plots(options: &LinksOptions, summaries: &[Summary]) -> Result<()> {
    for (path, is_timeline) in [(&options.plot, false), (&options.timeline_plot, true)] {
        let Some(path) = path else { continue };
        let rows = summaries.chunks(options.systems.len()).map(|summaries| {
            let runs = summaries.iter().flat_map(|summary| summary.runs.iter().enumerate());
            let curves = runs.map(|(index, run)| {
                let mut points: Vec<(f64, &Figures)> = match run.timeline.as_ref().filter(|_| is_timeline) {
                    Some(timeline) => timeline
                        .seconds
                        .iter()
                        .zip(0..)
                        .map(|(figures, second)| (f64::from(second) + 0.5, figures))
                        .collect(),
                    None => run.steps.iter().map(|step| (step.load, &step.figures)).collect(),
                };
                points.sort_by(|first, second| first.0.total_cmp(&second.0));
                Curve { system: run.system, has_label: index == 0, points }
            });
            let run_seconds = options.timeline.unwrap_or_default().as_secs();
            let bands = options.fault.iter().filter(|_| is_timeline).map(|fault| {
                (
                    fault.start_seconds as f64,
                    fault.end_seconds.unwrap_or(run_seconds) as f64,
                    fault.name.as_str(),
                )
            });
            Row {
                caption: format!(
                    "{}, {} nodes, sizes and rates / {}",
                    summaries[0].workload,
                    options.count_nodes(),
                    options.divisor
                ),
                x_label: if is_timeline { "time, s" } else { "load, multiples of the peak" },
                curves: curves.collect(),
                bands: bands.collect(),
            }
        });
        draw_rows(path, &rows.collect::<Vec<_>>())?;
    }
    Ok(())
}
