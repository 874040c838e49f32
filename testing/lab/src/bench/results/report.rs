//! A run as one HTML file that needs nothing else, or as one picture.

use std::collections::BTreeMap;
use std::ops::Range;

use super::figures::largest;
use super::plot::{Line, Panel, Plot};
use super::{Count, Figures, Incident, Results, Second, Trace, Wait};

const STYLE: &str = "
body { font: 15px/1.4 system-ui, sans-serif; color: #222; max-width: 960px; margin: 2em auto; padding: 0 1em }
svg { width: 100%; height: auto }
h2 { font-size: 1.05em; margin: 1.6em 0 0 }
pre { background: #f6f6f6; padding: 1em; overflow-x: auto; white-space: pre-wrap }
.good { color: #007a58 } .bad { color: #c00 }
ol { columns: 2; font-size: .9em }";

impl Results {
    pub fn report(&self, figures: &Figures) -> String {
        let name = escape(&figures.workload);
        let verdict = match figures.violations {
            0 => "<span class=good>no violations</span>".into(),
            count => format!("<span class=bad>{count} violations</span>"),
        };
        let faults = self.faults_s();
        let items = faults.iter().map(|(incident, Range { start, end })| {
            format!("<li>{start:.1} to {end:.1} s: {}\n", escape(&incident.what))
        });
        let heading = if faults.is_empty() { "" } else { "<h2>Faults</h2>" };
        format!(
            "<!doctype html><html lang=en><meta charset=utf-8><title>{name}</title><style>{STYLE}</style>\n\
             <h1>{name}: {verdict}</h1><p>The warm-up is grey, and faults are red.\n\
             {}{heading}<ol>{}</ol><h2>Figures</h2><pre>{}</pre></html>\n",
            self.plot(usize::MAX),
            items.collect::<String>(),
            escape(&figures.to_string()),
        )
    }

    /// The throughput and the p99 in each second, as SVG.
    pub fn picture(&self) -> String {
        self.plot(2)
    }

    /// Each fault in order, and when it was, in seconds after the warm-up.
    fn faults_s(&self) -> Vec<(&Incident, Range<f64>)> {
        let in_seconds = |time_ms: u32| f64::from(time_ms) / 1e3 - self.heading.warm_up_s as f64;
        let mut incidents: Vec<_> = self.incidents.iter().collect();
        incidents.sort_by_key(|incident| incident.during_ms.start);
        incidents
            .into_iter()
            .map(|it| (it, in_seconds(it.during_ms.start)..in_seconds(it.during_ms.end)))
            .collect()
    }

    fn plot(&self, max_panels: usize) -> String {
        let load_s = self.heading.warm_up_s + self.heading.duration_s;
        // The last second is cut short, and would look like a collapse.
        let shown = load_s.max(self.series.0.len().saturating_sub(1));
        let line = |name: &str, value: &dyn Fn(&Second) -> Option<f64>| Line {
            name: name.into(),
            values: self.series.0.iter().take(shown).map(value).collect(),
        };
        let count = |name, count, unit: f64| line(name, &|second| Some(second.count(count) as f64 / unit));
        let waits = |share, waits: &[Wait]| {
            waits
                .iter()
                .map(|wait| line(wait.name(), &|second| second.waits(*wait).quantile_ms(share)))
                .collect()
        };
        let appends = [Wait::Append, Wait::Atomic, Wait::HotAppend, Wait::LocalDelivery];
        let throughput = vec![
            count("offered", Count::Offered, 1.0),
            count("acknowledged", Count::Acked, 1.0),
            count("delivered, all readers together", Count::Delivered, 1.0),
            count("refused", Count::Refused, 1.0),
            count("unknown", Count::Unknown, 1.0),
        ];
        let cores =
            vec![count("servers", Count::ServerCpuMs, 1e3), count("benchmark", Count::GeneratorCpuMs, 1e3)];
        let panels = [
            ("Entries a second", false, throughput),
            (
                "p99 in each second, ms",
                true,
                waits(0.99, &[&appends[..], &[Wait::RemoteDelivery, Wait::Lateness]].concat()),
            ),
            ("Longest wait that ended in each second, ms", true, waits(1.0, &appends)),
            ("Lag of the furthest behind reader, ms", true, self.lags(load_s)),
            ("Cores in use", false, cores),
        ];
        let start_s = -(self.heading.warm_up_s as f64);
        let panels = panels.into_iter().take(max_panels);
        Plot {
            span_s: start_s..start_s + shown as f64,
            faults_s: self.faults_s().into_iter().map(|(_, during_s)| during_s).collect(),
            panels: panels.map(|(title, logarithmic, lines)| Panel { title, logarithmic, lines }).collect(),
        }
        .into_svg()
    }

    /// For each pair of regions, the age of the newest entry delivered, in the middle of each second.
    fn lags(&self, seconds: usize) -> Vec<Line> {
        let mut pairs = BTreeMap::<_, Vec<&Trace>>::new();
        for trace in self.traces.iter().filter(|it| it.origin != it.region || self.heading.regions.len() == 1)
        {
            pairs.entry([trace.origin, trace.region]).or_default().push(trace);
        }
        let line = |(pair, traces): ([sennit_wire::Origin; 2], Vec<&Trace>)| {
            let lag_ms = |time_ms: u32| {
                let reached = traces.iter().filter_map(|trace| trace.before(time_ms));
                largest(reached.map(|sample| f64::from(time_ms.saturating_sub(sample.reached_ms))))
            };
            let [origin, region] = pair.map(|origin| &self.heading.regions[usize::from(origin.0)]);
            let values = (0..seconds as u32).map(|second| lag_ms(second * 1_000 + 500)).collect();
            Line { name: format!("{origin} in {region}"), values }
        };
        pairs.into_iter().map(line).collect()
    }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
