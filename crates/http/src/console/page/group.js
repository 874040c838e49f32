// A group's page: what `sennit group describe` prints, from /v1/groups.

import { byId, html, render } from "./dom.js";
import { duration } from "./format.js";
import { badge, cell, figure, figureHeading, heading, link, note, table } from "./parts.js";

export const groupPath = ({ group }) => `v1/groups/${encodeURIComponent(group)}`;

export function drawGroup(group) {
  const behind = (entries) => `${entries.toLocaleString("en")}${group.lag_is_exact ? "" : "+"}`;
  render(
    byId("page-body"),
    html("dl", {}, facts(group, behind).map(([name, value]) => [html("dt", {}, name), html("dd", {}, value)])),
    html("h2", {}, "Members"),
    html("div", { id: "members" }, members(group, behind)),
    html("h2", {}, "Shards"),
    html("div", { id: "places" }, places(group, behind)),
  );
}

const spaced = (items) => items.map((item, index) => [index > 0 && " ", item]);

function facts(group, behind) {
  const oldest = `${behind(group.lag_entries)}, the oldest for ${duration(1000 * group.lag_seconds)}`;
  return [
    ["Topics", spaced(group.topic.split(",").map((topic) => link(topic, { topic })))],
    ["Order", group.order],
    ["Works in", [group.home ?? "every region", group.is_moving && badge("warn", "moving there")]],
    ["Last active", group.active_in ? `in ${group.active_in}, ${duration(1000 * group.idle_seconds)} ago` : "never"],
    [`Entries waiting in ${group.region}`, group.lag_entries > 0 ? oldest : "none"],
    group.skipped.length > 0 && ["To be skipped", group.skipped.join(" ")],
    ...group.repeated.map(({ region, entries }) => [`Perhaps done twice, in ${region}`, entries.map(range).join(", and ")]),
  ].filter(Boolean);
}

const range = ({ origin, after, through }) => `from ${origin} ${after ? `after ${after} ` : ""}through ${through}`;

function members(group, behind) {
  if (group.members.length === 0) return note(`None in ${group.region}.`);
  const row = ({ id, host, shards }) =>
    html(
      "tr",
      {},
      cell(id),
      cell(host),
      figure(shards.length || "standing by"),
      figure(behind(shards.reduce((sum, index) => sum + group.shards[index].lag_entries, 0))),
    );
  return table([["Member", "Host"].map(heading), ["Shards", "Entries behind"].map(figureHeading)], group.members.map(row));
}

function places(group, behind) {
  const hosts = new Map(group.members.map(({ id, host }) => [id, host]));
  const row = ({ topic, shard, member, place, next, lag_entries }) =>
    html(
      "tr",
      {},
      cell(`${topic}/${shard}`),
      cell(hosts.get(member) ?? member),
      cell(place.join(" ")),
      cell(spaced(next.map((start) => link(start, { topic, shard: String(shard), start })))),
      figure(behind(lag_entries)),
    );
  const headings = [["Shard", "Member", "Committed through", "Next entry"].map(heading), figureHeading("Entries behind")];
  return table(headings, group.shards.map(row));
}
