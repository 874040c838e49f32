// Draws /console/status: health, the regions with their lag, nodes and lanes, topics, and groups.

import { byId, html, render, svg } from "./dom.js";
import { count, duration, plural, size } from "./format.js";
import { badge, button, cell, figure, figureHeading, heading, link, table } from "./parts.js";

/** As in `sennit status`, lag below this is the link's own. */
const NOTABLE_LAG_MS = 1000;
const MAX_PROBLEMS = 8;

/** How many readings a chart of lag shows, and how many a rate is averaged over. */
export const CHART_READINGS = 60;
const RATE_READINGS = 8;

/** `readings` are the last answers, oldest first. */
export function drawStatus(readings) {
  const status = readings.at(-1);
  const earlier = readings.at(-RATE_READINGS) ?? readings[0];
  const health = status.healthy ? ["good", "Healthy"] : ["bad", plural(status.problems.length, "problem")];
  render(byId("health"), html("a", { href: "#problems" }, badge(...health)));
  render(byId("served-by"), `as seen from ${status.served_by}`);
  render(byId("regions"), status.regions.map((region, index) => regionCard(region, index, readings, earlier)));
  render(byId("problems"), problems(status));
  render(byId("topics"), html("h2", {}, "Topics"), topics(status.topics));
  render(byId("groups"), html("h2", {}, "Consumer groups"), groups(status.groups));
}

function regionCard(region, index, readings, earlier) {
  const status = readings.at(-1);
  const within = (list) => list.filter((it) => it.region === region.name);
  const nodes = within(status.nodes).filter((node) => node.up || !node.forgotten);
  const lags = status.lag.filter((lag) => lag.to === region.name);
  const answers = nodes.some((node) => node.up);
  const mayCutOff = status.may_inject_faults && lags.length > 0;
  return html(
    "section",
    { class: `card region tint-${index}`, "data-region": region.name },
    html(
      "div",
      { class: "heading" },
      html("h2", {}, region.name),
      html("span", { class: "quiet" }, region.leader && `controller ${region.leader}`),
      mayCutOff && button("Cut off", "cutOff", { region: region.name }, { title: "Split it from every other region" }),
    ),
    html("p", { class: "badges" }, answers || region.retired ? regionBadges(region) : badge("bad", "no node answers")),
    answers && lags.length > 0 && html("table", { class: "lags" }, lags.map((lag) => lagRow(lag, readings))),
    table(
      [heading("Node"), ["Leads", "Appends/s", "CPU", "Disk"].map(figureHeading), status.may_inject_faults && heading("")],
      nodes.map((node) => nodeRow(node, status, earlier)),
    ),
    lanes([...within(status.lanes), ...within(status.epoch_lanes)], status, earlier),
  );
}

function regionBadges(region) {
  if (region.retired) return badge("plain", "retired");
  return [
    region.rolled_back && badge("bad", "stopped: it has lost entries"),
    !region.leader && badge("bad", region.founded ? "no controller" : "not founded"),
    region.short_ranges > 0 && badge("warn", `${plural(region.short_ranges, "range")} short of a copy`),
    region.unavailable_ranges > 0 && badge("bad", `${plural(region.unavailable_ranges, "range")} unavailable`),
  ];
}

function lagRow(lag, readings) {
  const { from, to } = lag;
  const isUnknown = lag.estimated && lag.lag_ms === 0;
  const tone = !lag.reachable ? "bad" : isUnknown || lag.lag_ms >= NOTABLE_LAG_MS ? "warn" : "good";
  const behind = `${lag.estimated ? "~" : ""}${duration(lag.lag_ms)}`;
  const amount = isUnknown ? "unknown" : lag.caught_up ? "caught up" : behind;
  const note = [lag.entries > 0 && `${plural(lag.entries, "entry", "entries")} to copy`, lag.cause];
  const series = readings.map((it) => it.lag.find((old) => old.from === from && old.to === to)?.lag_ms ?? 0);
  return html(
    "tr",
    { class: tone, "data-from": from },
    cell(`Lag behind ${from}`, html("small", {}, note.filter(Boolean).join("; ") || "the link is up")),
    cell(sparkline(series)),
    html("td", { class: "figure amount" }, amount),
    readings.at(-1).may_inject_faults && figure(button("Split", "split", { from, to }, { disabled: !lag.reachable })),
  );
}

function sparkline(series) {
  const top = Math.max(2 * NOTABLE_LAG_MS, ...series);
  const left = CHART_READINGS - series.length;
  const points = series.map((ms, index) => `${left + index},${(23 - (22 * ms) / top).toFixed(1)}`).join(" ");
  return svg(
    "svg",
    { class: "sparkline", viewBox: `0 0 ${CHART_READINGS} 24`, preserveAspectRatio: "none", "aria-hidden": "true" },
    svg("polygon", { points: `${left},24 ${points} ${CHART_READINGS - 1},24` }),
    svg("polyline", { points }),
  );
}

/** Nothing, if the node gave no earlier reading or has restarted since. */
function perSecond(counter, now, before) {
  const isComparable = now && before && now.wall_ms > before.wall_ms && now[counter] >= before[counter];
  return isComparable ? (1000 * (now[counter] - before[counter])) / (now.wall_ms - before.wall_ms) : null;
}

function nodeRow(node, status, earlier) {
  const rate = (counter) => perSecond(counter, status.counters[node.name], earlier.counters[node.name]);
  const [appends, cpuMs] = [rate("entries"), rate("cpu_ms")];
  const badges = [
    node.excluded && badge("warn", "excluded"),
    node.set_aside && badge("warn", "slow: set aside"),
    node.weight > 1 && badge("warn", `late: ${Math.round(100 / node.weight)}% of a share`),
    node.draining && badge("plain", "draining"),
    node.disk_full && badge("bad", "disk full"),
    node.disk_read_errors > 0 && badge("bad", plural(node.disk_read_errors, "read error")),
  ];
  const figures = [
    `${node.heads} of ${node.replicas}`,
    appends === null ? "–" : count(appends),
    cpuMs === null ? "–" : `${Math.round(cpuMs / 10)}%`,
    size(node.disk_used_bytes),
  ];
  const servesPage = node.name === status.served_by && { disabled: true, title: "This node serves the page" };
  const action = node.up ? ["Kill", "kill"] : ["Restart", "restart"];
  return html(
    "tr",
    { "data-node": node.name, title: node.address + (node.up ? `, ${size(node.disk_free_bytes)} free` : "") },
    cell(html("span", { class: `dot ${node.up ? "good" : "bad"}` }), node.name, badges),
    node.up ? figures.map(figure) : html("td", { colspan: figures.length }, badge("bad", "down")),
    status.may_inject_faults && figure(button(...action, { node: node.name }, servesPage || {})),
  );
}

/** A bar for each lane, as high as its share of the region's busiest lane's appends. */
function lanes(list, status, earlier) {
  const seconds = (status.at - earlier.at) / 1000;
  const rateOf = (lane) => {
    const before = earlier.lanes.find((it) => it.region === lane.region && it.lane === lane.lane);
    return before && !before.waiting && seconds > 0 ? Math.max(0, lane.entries - before.entries) / seconds : 0;
  };
  const rates = list.map(rateOf);
  const top = Math.max(1, ...rates);
  const bars = list.map((lane, index) => {
    const trouble = lane.waiting ?? (lane.under_replicated ? "It has too few replicas" : null);
    const lines = [
      lane.shards.length > 0 ? `Lane ${lane.lane}: ${count(rates[index])} appends/s` : "The epoch lane",
      `On ${lane.replicas.join(", ")}; led by ${lane.head ?? "no node"}`,
      trouble,
    ];
    const height = 20 * (rates[index] / top);
    return svg(
      "g",
      { class: lane.waiting ? "bad" : trouble ? "warn" : "fine" },
      svg("title", {}, lines.filter(Boolean).join("\n")),
      svg("rect", { class: "slot", x: 10 * index, width: 9, height: 20 }),
      svg("rect", { x: 10 * index, y: 20 - height, width: 9, height }),
    );
  });
  const serving = list.filter((lane) => !lane.waiting).length;
  const short = list.filter((lane) => lane.under_replicated).length;
  return [
    html("p", { class: "quiet" }, `${serving} of ${list.length} lanes serving`, short > 0 && `, ${short} with too few replicas`),
    svg("svg", { class: "lanes", viewBox: `0 0 ${10 * list.length} 20`, preserveAspectRatio: "none" }, bars),
  ];
}

function problems(status) {
  const item = (tone) => (text) => html("li", {}, html("span", { class: `dot ${tone}` }), text);
  const items = [...status.problems.map(item("bad")), ...status.warnings.map(item("warn"))];
  const more = items.length - MAX_PROBLEMS;
  return (
    items.length > 0 &&
    html(
      "section",
      { class: "card" },
      html("h2", {}, "Problems and warnings"),
      html("ul", {}, items.slice(0, MAX_PROBLEMS)),
      more > 0 && html("p", { class: "quiet" }, `And ${more} more. `, html("code", {}, "sennit status --json"), " lists all."),
    )
  );
}

function topics(list) {
  if (list.length === 0) {
    return html("p", { class: "quiet" }, "None yet. Try ", html("code", {}, "sennit topic create orders --shards 8"));
  }
  const row = ({ name, shards, settled }) =>
    html(
      "tr",
      {},
      cell(link(name, { topic: name }), !settled && badge("warn", "not yet in every region")),
      figure(shards),
      figure(button("Watch", "watch", { topic: name })),
    );
  return table([heading("Name"), figureHeading("Shards"), heading("")], list.map(row));
}

function groups(list) {
  if (list.length === 0) return html("p", { class: "quiet" }, "None that this token may read.");
  const row = (group) =>
    html(
      "tr",
      {},
      [link(group.name, { group: group.name }), group.topic, group.region].map((text) => cell(text)),
      figure(group.members.length),
      figure(`${count(group.lag_entries)}${group.lag_is_exact ? "" : "+"}`),
      figure(group.lag_entries > 0 ? duration(1000 * group.lag_seconds) : "caught up"),
    );
  const headings = [["Name", "Topic", "Region"].map(heading), ["Members", "Entries behind", "Lag"].map(figureHeading)];
  return table(headings, list.map(row));
}
