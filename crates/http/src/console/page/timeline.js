// Draws /console/timeline: a row for each region, with the entries that it wrote and arrows from their causes.

import { byId, html, render, svg } from "./dom.js";
import { size } from "./format.js";

const ROW_HEIGHT = 62;
const LABEL_WIDTH = 84;
const ENTRY = { width: 98, height: 26, characters: 13 };

/** The least distance from an entry's left edge to that of: the next one, the next in its row, and its effect. */
const STEP = { any: 16, row: ENTRY.width + 8, effect: ENTRY.width * 0.75 };

/** `selected` is the entry to describe, which may have left the timeline since it was chosen. */
export function drawTimeline({ entries, unread }, regions, selected) {
  const canvas = byId("timeline");
  const width = canvas.clientWidth;
  const share = Math.floor((width - LABEL_WIDTH) / STEP.row / new Set(entries.map((it) => it.origin)).size);
  const places = layOut(withShortBursts(inDrawingOrder(entries), Math.max(1, share - 1)), regions, width);
  const empty = "Nothing has been appended to these shards yet.";
  canvas.setAttribute("height", regions.length * ROW_HEIGHT);
  render(
    canvas,
    regions.map((name, row) =>
      svg(
        "g",
        { class: `row tint-${row}` },
        svg("line", { x1: LABEL_WIDTH, x2: width, y1: middleOf(row), y2: middleOf(row) }),
        svg("text", { y: middleOf(row) }, name),
      ),
    ),
    svg("g", {}, arrows(places)),
    svg("g", {}, [...places.values()].map((place) => box(place, selected))),
  );
  const notes = Object.entries(unread).map(([region, why]) => `Cannot read ${region}: ${why}.`);
  render(byId("timeline-note"), notes.join(" ") || (entries.length === 0 && empty));
  render(byId("entry"), selected && details(entries.find((it) => it.stamp === selected.stamp) ?? selected));
}

const middleOf = (row) => (row + 0.5) * ROW_HEIGHT;

/**
 * By the time of writing, but never before a cause or an earlier entry of the same region, since clocks differ.
 * Entries come in the order of their stamps, which has both already.
 */
function inDrawingOrder(entries) {
  const [times, newestOf] = [new Map(), new Map()];
  for (const { stamp, origin, time, causes } of entries) {
    const earlier = [newestOf.get(origin), ...causes.map((cause) => times.get(cause))];
    times.set(stamp, Math.max(Date.parse(time), ...earlier.map((ms) => ms ?? 0)));
    newestOf.set(origin, times.get(stamp));
  }
  return entries.toSorted((a, b) => times.get(a.stamp) - times.get(b.stamp));
}

/**
 * Keeps a burst from one region from pushing the others out of view. Of a run of entries it keeps the last `limit`, and
 * any with an arrow. The entry after a gap gets `skipped`, which is how many were left out.
 */
function withShortBursts(entries, limit) {
  const causes = new Set(entries.flatMap((entry) => entry.causes));
  let skipped = 0;
  return entries.flatMap((entry, index) => {
    const followers = entries.slice(index + 1, index + 1 + limit).filter((next) => next.origin === entry.origin);
    if (followers.length === limit && entry.causes.length === 0 && !causes.has(entry.stamp)) {
      skipped += 1;
      return [];
    }
    const kept = { ...entry, skipped };
    skipped = 0;
    return [kept];
  });
}

/** The places of the newest entries that fit, by stamp. */
function layOut(entries, regions, width) {
  const [places, rowEnds] = [new Map(), new Map()];
  let x = LABEL_WIDTH;
  for (const entry of entries) {
    const afterCauses = entry.causes.map((stamp) => (places.get(stamp)?.x ?? -Infinity) + STEP.effect);
    x = Math.max(x + STEP.any, rowEnds.get(entry.origin) ?? 0, ...afterCauses);
    rowEnds.set(entry.origin, x + STEP.row);
    places.set(entry.stamp, { entry, x, row: regions.indexOf(entry.origin) });
  }
  const overflow = Math.max(0, x + STEP.row - width);
  for (const [stamp, place] of places) {
    place.x -= overflow;
    if (place.x < LABEL_WIDTH || place.row < 0) places.delete(stamp);
  }
  return places;
}

/** An arrow is left out if a path along other arrows and rows already says the same. */
function arrows(places) {
  const [ancestorsOf, newestOfRow] = [new Map(), new Map()];
  return [...places.values()].flatMap((effect) => {
    const causes = effect.entry.causes.map((stamp) => places.get(stamp)).filter(Boolean);
    const parents = [...causes, newestOfRow.get(effect.row)].filter(Boolean);
    const implied = new Set(parents.flatMap((parent) => [...ancestorsOf.get(parent)]));
    ancestorsOf.set(effect, new Set([...implied, ...parents]));
    newestOfRow.set(effect.row, effect);
    return causes.filter((cause) => !implied.has(cause)).map((cause) => arrow(cause, effect));
  });
}

function arrow(cause, effect) {
  const down = Math.sign(effect.row - cause.row);
  const [x1, y1] = [cause.x + ENTRY.width * 0.8, middleOf(cause.row) + (down * ENTRY.height) / 2];
  const [x2, tip] = [effect.x + ENTRY.width * 0.4, middleOf(effect.row) - (down * ENTRY.height) / 2];
  const y2 = tip - down * 6;
  return svg(
    "g",
    { class: `arrow tint-${cause.row}`, "data-cause": cause.entry.stamp, "data-effect": effect.entry.stamp },
    svg("path", { d: `M${x1},${y1} C${x1},${y1 + down * 20} ${x2},${y2 - down * 20} ${x2},${y2}` }),
    svg("polygon", { points: `${x2 - 4},${y2} ${x2 + 4},${y2} ${x2},${tip}` }),
  );
}

function box({ entry, x, row }, selected) {
  const letters = [...(entry.preview || size(entry.bytes))];
  const label = letters.length > ENTRY.characters ? [...letters.slice(0, ENTRY.characters - 1), "…"] : letters;
  const states = [entry.missing_in.length > 0 && "pending", entry.stamp === selected?.stamp && "selected"];
  const classes = ["entry", `tint-${row}`, ...states.filter(Boolean)].join(" ");
  return svg(
    "g",
    { class: classes, tabindex: 0, role: "button", "data-action": "select", "data-stamp": entry.stamp },
    svg("title", {}, whereabouts(entry)),
    svg("rect", { x, y: middleOf(row) - ENTRY.height / 2, width: ENTRY.width, height: ENTRY.height, rx: 7 }),
    svg("text", { x: x + ENTRY.width / 2, y: middleOf(row) }, label.join("")),
    entry.skipped > 0 && svg("text", { class: "gap", x, y: middleOf(row) - ENTRY.height + 4 }, `after ${entry.skipped}+ more`),
  );
}

function whereabouts({ origin, time, missing_in }) {
  const missing = missing_in.length > 0 ? ` Not yet in ${missing_in.join(" or ")}.` : "";
  return `Written in ${origin} at ${time}.${missing}`;
}

function details(entry) {
  const more = entry.shard_count - entry.shards.length;
  const shards = entry.shards.join(", ") + (more > 0 ? ` and ${more} more` : "");
  const isCut = new TextEncoder().encode(entry.preview ?? "").length < entry.bytes;
  return [
    html("p", {}, html("code", {}, entry.stamp), ` on ${shards}, ${size(entry.bytes)}. ${whereabouts(entry)}`),
    html("pre", {}, entry.preview === null ? "(not text)" : entry.preview + (isCut ? "…" : "")),
  ];
}
