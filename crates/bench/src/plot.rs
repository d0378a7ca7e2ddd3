//! Renders the per-second push p99 of each site as an SVG line chart with a logarithmic axis.

use crate::report::Report;

const LEFT: f64 = 60.0;
const RIGHT: f64 = 980.0;
const TOP: f64 = 50.0;
const BOTTOM: f64 = 380.0;
const SITE_COLORS: [&str; 6] = ["#0072b2", "#009e73", "#d55e00", "#cc79a7", "#e69f00", "#56b4e9"];

fn render_text(x: f64, y: f64, attributes: &str, text: &str) -> String {
    let text = text.replace('&', "&amp;").replace('<', "&lt;");
    format!("<text transform='translate({x:.1} {y:.1})' {attributes}>{text}</text>\n")
}

/// A second in which more than 1% of the pushes were misses is drawn on the top edge.
pub fn render_svg(report: &Report) -> String {
    let series = &report.push_series;
    let first_second = series.iter().map(|point| point.second).min().unwrap_or(0);
    let second_count = series.iter().map(|point| point.second + 1 - first_second).max().unwrap_or(1);
    let max_milliseconds = series.iter().filter_map(|point| point.latency.p99_ms).fold(10.0, f64::max);
    let decade_count = max_milliseconds.log10().floor() + 1.0;
    let get_x = |second: f64| {
        LEFT + (RIGHT - LEFT) * ((second - first_second as f64) / second_count as f64).clamp(0.0, 1.0)
    };
    let get_y =
        |milliseconds: f64| BOTTOM - (BOTTOM - TOP) * (milliseconds.log10() / decade_count).clamp(0.0, 1.0);

    let mut svg = String::from(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 1000 420' font-family='sans-serif' font-size='12'>\n\
         <rect width='1000' height='420' fill='white'/>\n",
    );
    svg += &render_text(
        LEFT,
        20.0,
        "font-size='15'",
        "Push p99 per second through live nodes (top edge: misses)",
    );
    for phase in report.phases.iter().filter(|phase| phase.is_disturbed) {
        for (x, end_x) in phase.intervals.iter().map(|(start, end)| (get_x(*start), get_x(*end))) {
            let (width, height) = (end_x - x, BOTTOM - TOP);
            svg += &format!(
                "<rect x='{x:.1}' y='{TOP}' width='{width:.1}' height='{height}' fill='#eee' stroke='#ddd'/>\n"
            );
            if width >= 10.0 {
                svg += &render_text(
                    x + 2.0,
                    TOP + 4.0,
                    "writing-mode='tb' dx='6' fill='#666' font-size='10'",
                    &phase.name,
                );
            }
        }
    }
    let ticks =
        (0..=decade_count as i32).flat_map(|decade| [1.0, 2.0, 5.0].map(|step| step * 10f64.powi(decade)));
    for milliseconds in ticks.filter(|milliseconds| milliseconds.log10() <= decade_count) {
        let y = get_y(milliseconds);
        svg += &format!("<path d='M{LEFT} {y:.1}H{RIGHT}' stroke='#ccc' stroke-width='0.5'/>\n");
        svg += &render_text(LEFT - 5.0, y + 4.0, "text-anchor='end'", &format!("{milliseconds} ms"));
    }
    for offset in (0..=second_count).step_by(second_count.div_ceil(10) as usize) {
        let x = get_x((first_second + offset) as f64);
        svg += &render_text(x, BOTTOM + 18.0, "text-anchor='middle'", &format!("{offset} s"));
    }
    for (index, points) in series.chunk_by(|left, right| left.site == right.site).enumerate() {
        let color = SITE_COLORS[index % SITE_COLORS.len()];
        let mut path = String::new();
        for (point_index, point) in points.iter().enumerate() {
            // A site has no samples while all of its nodes are faulted.
            let is_connected = point_index > 0 && points[point_index - 1].second + 1 == point.second;
            let (x, y) = (get_x(point.second as f64 + 0.5), point.latency.p99_ms.map_or(TOP, get_y));
            path += &format!("{}{x:.1} {y:.1}", if is_connected { 'L' } else { 'M' });
        }
        svg += &format!("<path d='{path}' fill='none' stroke='{color}' stroke-width='1.5'/>\n");
        svg += &render_text(LEFT + 80.0 * index as f64, 40.0, &format!("fill='{color}'"), &points[0].site);
    }
    svg + "</svg>\n"
}
