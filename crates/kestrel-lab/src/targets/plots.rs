//! SVG plots of the runs.

use std::path::Path;

use plotters::prelude::*;

use super::cases::{HEALTHY_CASE, REFERENCE_RATE, Scenario};
use super::figures::{Figure, GAP, LOAD_SCALE, OFFERED_RATE, P50, P99, P999, format_value};
use super::table::Group;
use super::timeline::{TRACE_INTERVAL_MS, TRACE_START_MS};
use crate::workload::Workload;

const SIZE: (u32, u32) = (760, 420);
const FONT: (&str, u32) = ("sans-serif", 15);
/// Okabe and Ito's palette, which stays distinct under colour blindness.
const COLORS: [RGBColor; 5] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
];
/// The labelled values of the logarithmic latency axis, in milliseconds. A miss counts as 20 s.
const LATENCY_TICKS: [f64; 13] = [
    0.1, 0.3, 1.0, 3.0, 10.0, 30.0, 100.0, 300.0, 1e3, 3e3, 1e4, 3e4, 1e5,
];

/// A label, and points whose second coordinate is a latency in milliseconds.
type Series = (String, Vec<(f64, f64)>);

struct Layout {
    title: &'static str,
    x_title: &'static str,
    marker_size: u32,
    legend_position: SeriesLabelPosition,
}

/// Returns the offered rate, in thousands, of a group that runs the reference flow with a constant number of replicas.
fn get_curve_rate(group: &Group) -> Option<f64> {
    let is_reference = [HEALTHY_CASE, "backups-dead-2"].contains(&group.name);
    let reference_rate = REFERENCE_RATE / 1000.0 * group.get_median(LOAD_SCALE).unwrap_or(1.0);
    group
        .get_median(OFFERED_RATE)
        .or(is_reference.then_some(reference_rate))
        .filter(|_| group.case.workload == Workload::Reference)
}

/// Plots the medians of each rate. It writes nothing without two rates.
pub fn plot_latency_against_rate(path: &Path, groups: &[Group]) -> anyhow::Result<()> {
    let create_series = |label: &str, figure: Figure, is_healthy: bool| {
        let selected = groups
            .iter()
            .filter(|group| (group.case.scenario == Scenario::Healthy) == is_healthy);
        let mut points: Vec<_> = selected
            .filter_map(|group| get_curve_rate(group).zip(group.get_median(figure)))
            .collect();
        points.sort_by(|left, right| left.0.total_cmp(&right.0));
        Some((label.to_owned(), points)).filter(|(_, points)| points.len() >= 2)
    };
    let kinds = [
        ("p50", P50, true),
        ("p99", P99, true),
        ("p99.9", P999, true),
        ("p99, two backups dead", P99, false),
    ];
    let series: Vec<_> = kinds
        .into_iter()
        .filter_map(|(label, figure, is_healthy)| create_series(label, figure, is_healthy))
        .collect();
    let layout = Layout {
        title: "Latency against offered rate, median of the runs",
        x_title: "Thousand requests per second",
        marker_size: 3,
        legend_position: SeriesLabelPosition::UpperLeft,
    };
    draw_plot(path, layout, &series)
}

/// Plots the run with the longest gap for each kind of primary failure. It writes nothing without one.
pub fn plot_primary_failure(path: &Path, groups: &[Group]) -> anyhow::Result<()> {
    let create_series = |group: &Group| {
        let gap_ms = group.summarize_figure(GAP)?.worst;
        let run = group
            .runs
            .iter()
            .find(|run| run.get_value(GAP) == Some(gap_ms) && !run.trace_ms.is_empty())?;
        let times = (TRACE_START_MS..)
            .step_by(TRACE_INTERVAL_MS)
            .map(|time| time as f64 + TRACE_INTERVAL_MS as f64 / 2.0);
        let label = format!(
            "{}: gap {} ms",
            group.name.trim_start_matches("primary-"),
            format_value(gap_ms)
        );
        Some((label, times.zip(run.trace_ms.iter().copied()).collect()))
    };
    let layout = Layout {
        title: "Highest latency through a primary failure, worst run",
        x_title: "Scheduled send time, in ms from the failure",
        marker_size: 0,
        legend_position: SeriesLabelPosition::UpperRight,
    };
    draw_plot(
        path,
        layout,
        &groups.iter().filter_map(create_series).collect::<Vec<_>>(),
    )
}

fn draw_plot(path: &Path, layout: Layout, series: &[Series]) -> anyhow::Result<()> {
    if series.is_empty() {
        return Ok(());
    }
    let all_points = || series.iter().flat_map(|(_, points)| points);
    let (x_min, x_max) =
        all_points().fold((0.0, 0.0), |(min, max), (x, _)| (x.min(min), x.max(max)));
    let (y_min, y_max) =
        all_points().fold((1.0, 10.0), |(min, max), (_, y)| (y.min(min), y.max(max)));
    let first_tick = LATENCY_TICKS
        .iter()
        .rposition(|tick| *tick <= y_min)
        .unwrap_or(0);
    let last_tick = LATENCY_TICKS
        .iter()
        .position(|tick| *tick >= y_max)
        .unwrap_or(LATENCY_TICKS.len() - 1);
    let (y_min, y_max) = (LATENCY_TICKS[first_tick], LATENCY_TICKS[last_tick]);
    let y_axis = (y_min..y_max)
        .log_scale()
        .with_key_points(LATENCY_TICKS[first_tick..=last_tick].to_vec());

    let area = SVGBackend::new(path, SIZE).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption(layout.title, (FONT.0, 20))
        .margin(16)
        .x_label_area_size(44)
        .y_label_area_size(64)
        .build_cartesian_2d(x_min..x_max * 1.03, y_axis)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .light_line_style(TRANSPARENT)
        .label_style(FONT)
        .x_desc(layout.x_title)
        .y_desc("Latency, in ms")
        .x_label_formatter(&|value| format_value(*value))
        .y_label_formatter(&|value| format_value(*value))
        .draw()?;
    for ((label, points), color) in series.iter().zip(COLORS.into_iter().cycle()) {
        let points = points.iter().map(|(x, y)| (*x, y.clamp(y_min, y_max)));
        let line =
            LineSeries::new(points, color.filled().stroke_width(2)).point_size(layout.marker_size);
        let create_legend =
            move |(x, y)| PathElement::new([(x, y), (x + 20, y)], color.stroke_width(2));
        chart.draw_series(line)?.label(label).legend(create_legend);
    }
    chart
        .configure_series_labels()
        .position(layout.legend_position)
        .label_font(FONT)
        .background_style(WHITE)
        .draw()?;
    Ok(area.present()?)
}

#[cfg(test)]
mod tests {
    use super::super::record::parse_records;
    use super::super::table::group_records;
    use super::*;

    #[test]
    fn plots_show_each_rate_and_the_worst_failure() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("plot.svg");
        let lines = "healthy p50=1 p99=2\ncurve@500k offer=500 p50=2 p99=4\nbursts p50=9 p99=9\n\
                     primary-killed gap=7 trace=88A\nprimary-killed gap=9 trace=88K";
        let records = parse_records(lines).unwrap();
        plot_latency_against_rate(&path, &group_records(&records)).unwrap();
        assert_eq!(
            std::fs::read_to_string(&path)
                .unwrap()
                .matches("<circle")
                .count(),
            4
        );
        plot_primary_failure(&path, &group_records(&records)).unwrap();
        assert!(
            std::fs::read_to_string(&path)
                .unwrap()
                .contains("killed: gap 9 ms")
        );
    }
}
