//! The screen of `kvfence top`.

use bytesize::ByteSize;
use ratatui::Frame;
use ratatui::crossterm::event::KeyCode;
use ratatui::layout::{Constraint, Layout, Rect};
use ratatui::style::{Color, Style, Stylize};
use ratatui::text::{Line, Span, Text};
use ratatui::widgets::{Block, RenderDirection, Row, Sparkline, Table, TableState};

use super::model::{Model, NodeRow, Rates};
use crate::output::{escape_control_characters, format_percentage};

/// The title and width of each column after the name, the state and the epoch.
const VALUE_COLUMNS: [(&str, u16); 12] = [
    ("READ/s", 7),
    ("BACKLOG", 7),
    ("LINK", 6),
    ("WRITE/s", 7),
    ("MEMORY", 6),
    ("OUT/s", 9),
    ("IN/s", 9),
    ("EVICT/s", 7),
    ("REFUSE/s", 8),
    ("BLOCKS", 8),
    ("CONNS", 6),
    ("MOVES", 11),
];
/// These follow `MEMORY` if a node has a disk.
const DISK_COLUMNS: [(&str, u16); 3] = [("DISK", 6), ("D-READ/s", 9), ("D-WRITE/s", 9)];
const DISK_COLUMN_INDEX: usize = 5;
const PAGE_ROW_COUNT: u16 = 20;
/// The tenants above the nodes, unless they have the whole screen.
const TENANT_ROW_COUNT: usize = 4;

#[derive(Default)]
pub struct View {
    table_state: TableState,
    is_sorted_by_load: bool,
    has_only_tenants: bool,
}

impl View {
    pub fn handle_key(&mut self, key: KeyCode) {
        match key {
            KeyCode::Char('s') => self.is_sorted_by_load ^= true,
            KeyCode::Char('t') => self.has_only_tenants ^= true,
            KeyCode::Down | KeyCode::Char('j') => self.table_state.select_next(),
            KeyCode::Up | KeyCode::Char('k') => self.table_state.select_previous(),
            KeyCode::PageDown => self.table_state.scroll_down_by(PAGE_ROW_COUNT),
            KeyCode::PageUp => self.table_state.scroll_up_by(PAGE_ROW_COUNT),
            _ => {}
        }
    }

    pub fn render_model(&mut self, frame: &mut Frame, model: &Model) {
        let tenant_count = model.prefixes.list_active().len().min(TENANT_ROW_COUNT);
        let heights = [
            Constraint::Length(1),
            Constraint::Length(model.warnings.len() as u16),
            Constraint::Length(5),
            Constraint::Length(if self.has_only_tenants { 0 } else { tenant_count as u16 + 2 }),
            Constraint::Fill(1),
            Constraint::Length(1),
        ];
        let [title_area, warning_area, history_area, prefix_area, table_area, help_area] =
            Layout::vertical(heights).areas(frame.area());
        frame.render_widget(model.summary.as_str().bold(), title_area);
        frame
            .render_widget(Text::from_iter(model.warnings.iter().map(String::as_str)).yellow(), warning_area);
        render_history(frame, history_area, model);
        if self.has_only_tenants {
            frame.render_stateful_widget(
                create_tenant_table(model, table_area),
                table_area,
                &mut self.table_state,
            );
        } else {
            let height = prefix_area.height.saturating_sub(1);
            frame.render_widget(create_tenant_table(model, prefix_area), Rect { height, ..prefix_area });
            self.render_table(frame, table_area, model);
        }
        let other_table = if self.has_only_tenants { "nodes" } else { "all tenants" };
        let other_order = if self.is_sorted_by_load { "name" } else { "load" };
        frame.render_widget(
            format!("q quit   s sort by {other_order}   t {other_table}   ↑ ↓ PgUp PgDn scroll").dim(),
            help_area,
        );
    }

    fn render_table(&mut self, frame: &mut Frame, area: Rect, model: &Model) {
        let mut rows: Vec<_> = model.rows.iter().collect();
        if self.is_sorted_by_load {
            rows.sort_by_key(|row| {
                std::cmp::Reverse(row.rates.map(|rates| (rates.sent_bytes as u64, rates.reads as u64)))
            });
        }
        let measure_column = |title: &str, get_length: fn(&NodeRow) -> usize| {
            model.rows.iter().map(get_length).fold(title.len(), usize::max).min(32) as u16
        };
        let name_width =
            measure_column("NODE", |row| escape_control_characters(&row.snapshot.member.name).len());
        let state_width = measure_column("unreachable", |row| row.snapshot.get_state().len());
        let epoch_width = measure_column("EPOCH", |row| row.snapshot.format_short_epoch().len());
        let has_disk = rows.iter().any(|row| row.snapshot.format_disk().is_some());
        let columns = merge_columns(VALUE_COLUMNS, DISK_COLUMNS, has_disk);
        let all_widths =
            [name_width, state_width, epoch_width].into_iter().chain(columns.iter().map(|column| column.1));
        let widths = fit_columns(all_widths, area);
        let header = create_row(
            ["NODE", "STATE", "EPOCH"].map(str::to_owned),
            columns.iter().map(|column| column.0.into()).collect(),
        );
        let table =
            Table::new(rows.into_iter().map(|row| create_node_row(row, name_width, has_disk)), widths)
                .header(header.bold())
                .row_highlight_style(Style::new().reversed());
        frame.render_stateful_widget(table, area, &mut self.table_state);
    }
}

fn render_history(frame: &mut Frame, area: Rect, model: &Model) {
    let total = model.history.front().copied().unwrap_or_default();
    let [read_area, hit_area, write_area] = Layout::horizontal([Constraint::Fill(1); 3]).areas(area);
    let create_chart = |title: String, values: Vec<f64>| {
        Sparkline::default()
            .block(Block::bordered().title(title))
            .data(values.into_iter().map(|value| value as u64))
            .direction(RenderDirection::RightToLeft)
    };
    let list_rates = |get_value: fn(&Rates) -> f64| model.history.iter().map(get_value).collect();
    let title = format!("Read {:.0}/s {}/s", total.reads, format_bytes(total.sent_bytes));
    frame.render_widget(create_chart(title, list_rates(|rates| rates.reads)).cyan(), read_area);
    let counts = model.hit_history.iter().copied();
    let [hits, requested] = counts.clone().next().unwrap_or_default();
    let title = format!("Prefix hit rate {}", format_percentage(hits, requested));
    let hit_chart = create_chart(title, counts.map(|[hits, requested]| 100.0 * hits / requested).collect());
    frame.render_widget(hit_chart.max(100).green(), hit_area);
    let title = format!("Write {:.0}/s {}/s", total.writes, format_bytes(total.received_bytes));
    frame.render_widget(create_chart(title, list_rates(|rates| rates.writes)).magenta(), write_area);
}

/// Returns the leading `widths` that fit into `area`. A narrow terminal omits the last columns instead of cutting digits.
fn fit_columns(widths: impl Iterator<Item = u16>, area: Rect) -> impl Iterator<Item = u16> {
    let mut used_width = 0;
    widths.take_while(move |width| {
        used_width += width + 1;
        used_width <= area.width + 1
    })
}

/// Returns `name`, or its start and an ellipsis if it needs more than `width` columns.
fn shorten_name(mut name: String, width: u16) -> String {
    if Span::raw(&name).width() > width.into() {
        while Span::raw(&name).width() >= width.into() && name.pop().is_some() {}
        name.push('…');
    }
    name
}

fn create_tenant_table(model: &Model, area: Rect) -> Table<'static> {
    let tenants = model.prefixes.list_active();
    let names = Vec::from_iter(
        tenants
            .iter()
            .map(|((tenant, version), _)| escape_control_characters(&format!("{tenant}/{version}"))),
    );
    let titles = ["HIT RATE", "TOKENS SERVED/s", "GPU s SAVED/s"];
    let value_widths = titles.map(|title| title.len() as u16 + 1);
    // A purge needs the whole name, so only the hit rate has precedence over it.
    let max_name_width = area.width.saturating_sub(value_widths[0] + 1);
    let name_width = names.iter().map(String::len).fold(20, usize::max).min(max_name_width.into()) as u16;
    let rows = names.into_iter().zip(tenants).map(|(name, (_, row))| {
        let [hits, requested] = row.count_blocks();
        let saved = row.compute_saved_gpus().map_or("-".into(), |count| format!("{count:.2}"));
        create_row(
            [shorten_name(name, name_width)],
            vec![format_percentage(hits, requested), format!("{:.0}", row.tokens_per_second), saved],
        )
    });
    Table::new(rows, fit_columns([name_width].into_iter().chain(value_widths), area))
        .header(create_row(["TENANT/MODEL VERSION".into()], titles.map(str::to_owned).into()).bold())
        .row_highlight_style(Style::new().reversed())
}

fn format_bytes(byte_count: f64) -> String {
    ByteSize(byte_count as u64).display().si().to_string()
}

fn merge_columns<T>(
    values: [T; VALUE_COLUMNS.len()],
    disk_values: [T; DISK_COLUMNS.len()],
    has_disk: bool,
) -> Vec<T> {
    let mut values = Vec::from(values);
    values.splice(DISK_COLUMN_INDEX..DISK_COLUMN_INDEX, disk_values.into_iter().filter(|_| has_disk));
    values
}

fn create_node_row(row: &NodeRow, name_width: u16, has_disk: bool) -> Row<'static> {
    let NodeRow { snapshot, rates } = row;
    let format_rate = |format: fn(Rates) -> String| rates.map_or_else(|| "-".into(), format);
    let [backlog, link, memory, blocks, connections] = match &snapshot.status {
        Ok(status) => [
            format!("{:.0}ms", status.link.backlog_seconds * 1e3),
            format_percentage(rates.map_or(0.0, |rates| rates.sent_bytes), status.link.bytes_per_second),
            format_percentage(status.memory.used_bytes as f64, status.memory.capacity_bytes as f64),
            status.memory.block_count.to_string(),
            status.connection_count.to_string(),
        ],
        Err(_) => ["-"; 5].map(str::to_owned),
    };
    let values = [
        format_rate(|rates| format!("{:.0}", rates.reads)),
        backlog,
        link,
        format_rate(|rates| format!("{:.0}", rates.writes)),
        memory,
        format_rate(|rates| format_bytes(rates.sent_bytes)),
        format_rate(|rates| format_bytes(rates.received_bytes)),
        format_rate(|rates| format!("{:.0}", rates.evictions)),
        format_rate(|rates| format!("{:.0}", rates.refusals + rates.refused_reads)),
        blocks,
        connections,
        snapshot.format_moves(),
    ];
    let disk_values = match snapshot.format_disk() {
        Some([_, used, _]) => [
            used,
            format_rate(|rates| format_bytes(rates.disk_read_bytes)),
            format_rate(|rates| format_bytes(rates.disk_written_bytes)),
        ],
        None => ["-"; 3].map(str::to_owned),
    };
    let state = snapshot.get_state();
    let name = shorten_name(escape_control_characters(&snapshot.member.name), name_width);
    let labels = [name, state.into(), snapshot.format_short_epoch()];
    create_row(labels, merge_columns(values, disk_values, has_disk)).fg(match state {
        "serving" => Color::Reset,
        "joining" | "draining" | "leaving" => Color::Yellow,
        _ => Color::Red,
    })
}

fn create_row<const N: usize>(labels: [String; N], values: Vec<String>) -> Row<'static> {
    Row::new(
        labels
            .map(Line::from)
            .into_iter()
            .chain(values.into_iter().map(|value| Line::from(value).right_aligned())),
    )
}

#[cfg(test)]
mod tests {
    use kvfence_client::Ring;
    use kvfence_node::status::{DiskStatus, DriveStatus};
    use ratatui::Terminal;
    use ratatui::backend::TestBackend;

    use super::*;
    use crate::top::model::tests::create_snapshot;

    fn render_screen(view: &mut View, width: u16, height: u16) -> String {
        let mut model = Model::default();
        for (uptime, hit_count) in [(1.0, 0), (2.0, 1234)] {
            let snapshots =
                vec![create_snapshot("idle", 1, uptime, 0), create_snapshot("busy\n", 2, uptime, hit_count)];
            model.apply_snapshots(&Ring::default(), snapshots);
        }
        let mut terminal = Terminal::new(TestBackend::new(width, height)).unwrap();
        terminal.draw(|frame| view.render_model(frame, &model)).unwrap();
        terminal.backend().to_string()
    }

    #[test]
    fn sort_key_moves_the_busiest_node_to_the_top() {
        let mut view = View::default();
        let is_busy_first = |screen: String| screen.find("busy\\n").unwrap() < screen.find("idle").unwrap();
        assert!(!is_busy_first(render_screen(&mut view, 120, 24)));
        view.handle_key(KeyCode::Char('s'));
        assert!(is_busy_first(render_screen(&mut view, 120, 24)));
    }

    #[test]
    fn restoring_the_blocks_that_a_lookup_found_does_not_raise_the_hit_rate() {
        let screen = render_screen(&mut View::default(), 120, 24);
        assert!(screen.contains("Prefix hit rate 10.0%"), "{screen}");
    }

    #[test]
    fn tenant_row_has_the_served_tokens_and_the_saved_time() {
        let mut view = View::default();
        for has_nodes in [true, false] {
            let screen = Vec::from_iter(render_screen(&mut view, 120, 24).split_whitespace()).join(" ");
            assert!(
                screen.contains("acme/v1 10.0% 315904 31.59") && screen.contains("idle") == has_nodes,
                "{screen}"
            );
            view.handle_key(KeyCode::Char('t'));
        }
    }

    #[test]
    fn disk_columns_and_unhealthy_drives_appear_only_with_a_disk() {
        assert!(!render_screen(&mut View::default(), 160, 24).contains("DISK"));
        let mut model = Model::default();
        for (uptime, read_bytes) in [(1.0, 0), (3.0, 14_000_000)] {
            let mut snapshot = create_snapshot("a", 1, uptime, 0);
            let drives = vec![DriveStatus { health: "stalled".into(), is_healthy: false }];
            let disk =
                DiskStatus { capacity_bytes: 8, used_bytes: 2, read_bytes, drives, ..DiskStatus::default() };
            snapshot.status.iter_mut().for_each(|status| status.disk = Some(disk.clone()));
            model.apply_snapshots(&Ring::default(), vec![snapshot]);
        }
        let mut terminal = Terminal::new(TestBackend::new(120, 24)).unwrap();
        terminal.draw(|frame| View::default().render_model(frame, &model)).unwrap();
        let screen = terminal.backend().to_string();
        assert!(screen.contains("25.0%    7.0 MB") && screen.contains("drive 0 (stalled)"), "{screen}");
    }

    #[test]
    fn name_is_whole_or_ends_with_an_ellipsis() {
        let (node_name, version) = ("n".repeat(40), format!("org/model@{}", "0123456789".repeat(7)));
        let mut model = Model::default();
        for (uptime, hit_count) in [(1.0, 0), (2.0, 1234)] {
            let mut snapshot = create_snapshot(&node_name, 1, uptime, hit_count);
            snapshot.status.as_mut().ok().unwrap().prefixes[0].model_version = version.clone();
            model.apply_snapshots(&Ring::default(), vec![snapshot]);
        }
        for width in 50..130 {
            let mut terminal = Terminal::new(TestBackend::new(width, 24)).unwrap();
            terminal.draw(|frame| View::default().render_model(frame, &model)).unwrap();
            let screen = terminal.backend().to_string();
            let shown = screen.split_once("acme/").unwrap().1.split_whitespace().next().unwrap();
            assert!(if width >= 95 { shown == version } else { shown.ends_with('…') }, "{screen}");
            assert!(screen.contains("nnn…"), "{screen}");
        }
    }

    #[test]
    fn narrow_terminal_omits_whole_columns() {
        let screen = render_screen(&mut View::default(), 50, 24);
        assert!(screen.contains("1234     0ms") && !screen.contains("CONNS"), "{screen}");
        assert!(!render_screen(&mut View::default(), 1, 1).contains("NODE"));
    }
}
