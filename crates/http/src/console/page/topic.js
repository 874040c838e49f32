// A topic's page: a table of its entries, from /v1/read.

import { byId, html, render } from "./dom.js";
import { address, badge, cell, heading, note, table } from "./parts.js";

const PAGE_ENTRIES = 50;
/** Longer text is folded away, and so are more headers. */
const PREVIEW_CHARACTERS = 120;
const PREVIEW_HEADERS = 8;

/** With neither a start nor a bookmark, the page has the last entries. */
export function entriesPath({ topic, shard, start, bookmark }) {
  const from = bookmark ? { bookmark } : start ? { start } : { last: PAGE_ENTRIES };
  return `v1/read?${new URLSearchParams({ shards: shard ? `${topic}/${shard}` : topic, ...from, limit: PAGE_ENTRIES })}`;
}

export function drawEntries({ topic, shard, start }, { entries, bookmark, at_end }) {
  const headings = ["Time (UTC)", "Origin", "Shard", "Key", "Headers", "Data", "Stamp"].map(heading);
  const next = html("a", { id: "next-page", href: address({ topic, shard, start, bookmark }) }, at_end ? "Newer entries" : "Next page");
  render(
    byId("page-body"),
    entries.length > 0 ? table(headings, entries.map(row)) : note("No entries."),
    html("p", {}, at_end && "That is the end of the topic. ", entries.length > 0 && next),
  );
}

function row(entry) {
  const headers = (entry.raw_headers ?? Object.entries(entry.headers ?? {}).map(([name, value]) => ({ name, value }))).map(
    (header) => html("div", {}, bytes(header, "name"), "=", bytes(header, "value") ?? badge("plain", "null")),
  );
  return html(
    "tr",
    {},
    html("td", { class: "whole" }, entry.time),
    html("td", { class: "whole" }, entry.origin),
    cell(entry.shards.join(", ")),
    cell(bytes(entry, "key")),
    cell(headers.length > PREVIEW_HEADERS ? folded(`${headers.length} headers`, headers) : headers),
    cell(entry.is_null ? badge("plain", "null") : bytes(entry, "data")),
    html("td", { class: "whole quiet" }, entry.stamp),
  );
}

/** A field that is text if it is UTF-8, and otherwise in base64. */
function bytes(object, field) {
  const text = object[field] ?? object[`${field}_base64`];
  if (text === undefined) return null;
  const whole = html("code", {}, text);
  const preview = html("code", {}, `${text.slice(0, PREVIEW_CHARACTERS)}…`);
  return [text.length > PREVIEW_CHARACTERS ? folded(preview, whole) : whole, !(field in object) && badge("plain", "base64")];
}

const folded = (summary, whole) => html("details", {}, html("summary", {}, summary), whole);
