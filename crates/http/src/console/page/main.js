// Polls the node that served the page, and handles what the user does.

import { byId, html, render } from "./dom.js";
import { drawGroup, groupPath } from "./group.js";
import { address, note } from "./parts.js";
import { CHART_READINGS, drawStatus } from "./status.js";
import { drawTimeline } from "./timeline.js";
import { drawEntries, entriesPath } from "./topic.js";

const POLL_MS = 700;
const GROUP_POLL_MS = 2000;
const SAMPLE_MS = 900;
const REQUEST_TIMEOUT_MS = 30_000;
const NO_ENTRIES = { entries: [], unread: {} };

/** The last answers to /console/status, oldest first. */
let readings = [];
let timeline = NO_ENTRIES;
let selected = null;

/** Whether the notice is about polling, so that the next answer should clear it. */
let isOutOfTouch = false;

const regionNames = () => readings.at(-1).regions.map((region) => region.name);

/** The topic's or group's page that the address names, or null for the overview. */
function currentPage() {
  const fields = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  return fields.topic || fields.group ? fields : null;
}

/** A GET, or a POST if there is a body. The token is kept for this tab alone, and never put in a URL or a cookie. */
async function request(path, body) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const answer = await response.json();
  if (token !== sessionStorage.getItem("token")) throw new DOMException("the token has changed", "AbortError");
  if (response.status === 401) signOut(token && "That token is unknown, or has been revoked.");
  if (response.status === 401) throw new DOMException(answer.message, "AbortError");
  if (!response.ok) throw new Error(answer.message);
  return answer;
}

function notify(text) {
  byId("notice").hidden = !text;
  render(byId("notice"), text);
}

/** Forgets all that the token was shown. */
function signOut(why) {
  sessionStorage.removeItem("token");
  [readings, timeline, selected] = [[], NO_ENTRIES, null];
  for (const id of ["health", "served-by", "timeline", "entry", "regions", "problems", "topics", "groups", "page-body"]) {
    render(byId(id));
  }
  showCurrentPage();
  byId("dev-tools").hidden = byId("sign-out").hidden = true;
  byId("sign-in").hidden = byId("samples").checked = false;
  notify(why);
}

/** Runs `step` for as long as the page is in view and signed in. Steps never overlap. */
async function repeat(pauseMs, step, onError) {
  for (;;) {
    if (!document.hidden && byId("sign-in").hidden) {
      await step().catch((error) => error.name === "AbortError" || onError(error));
    }
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}

async function pollStatus() {
  const status = { ...(await request("console/status")), at: performance.now() };
  readings = [...readings, status].slice(-CHART_READINGS);
  if (isOutOfTouch) notify(null);
  isOutOfTouch = false;
  showCurrentPage();
  document.body.classList.remove("stale");
  byId("dev-tools").hidden = !status.may_inject_faults;
  byId("sign-out").hidden = !sessionStorage.getItem("token");
  drawStatus(readings);
}

function showOutOfTouch(error) {
  isOutOfTouch = true;
  document.body.classList.add("stale");
  render(byId("health"), html("span", { class: "badge plain" }, "Unknown"));
  notify(`This node does not answer (${error.message}), so what is below is old. Every node serves this console.`);
}

function redrawTimeline() {
  if (readings.length > 0) drawTimeline(timeline, regionNames(), selected);
}

async function pollTimeline() {
  if (byId("paused").checked || readings.length === 0 || currentPage()) return;
  const shards = byId("shards").value.replaceAll(" ", "");
  timeline = await request(shards ? `console/timeline?${new URLSearchParams({ shards })}` : "console/timeline");
  redrawTimeline();
}

function showNoTimeline(error) {
  [timeline, selected] = [NO_ENTRIES, null];
  redrawTimeline();
  render(byId("timeline-note"), `No entries: ${error.message}.`);
}

function showCurrentPage() {
  document.querySelector("main").hidden = readings.length === 0 || currentPage() !== null;
  byId("page").hidden = readings.length === 0 || currentPage() === null;
}

function openPage() {
  const page = currentPage();
  showCurrentPage();
  render(byId("page-body"), page && note("Loading…"));
  if (!page) return;
  render(byId("page-title"), page.topic ? `Topic ${page.topic}` : `Group ${page.group}`);
  byId("seek").hidden = !page.topic;
  byId("seek-start").value = page.start ?? "";
  byId("seek-shard").value = page.shard ?? "";
  scrollTo({ top: 0 });
  loadPage();
}

/** An answer is dropped if the user has gone to another page meanwhile. */
async function loadPage() {
  const [page, hash] = [currentPage(), location.hash];
  try {
    const answer = await request(page.topic ? entriesPath(page) : groupPath(page));
    if (hash !== location.hash) return;
    if (page.topic) drawEntries(page, answer);
    else drawGroup(answer);
  } catch (error) {
    if (hash !== location.hash || error.name === "AbortError") return;
    render(byId("page-body"), html("p", { role: "alert" }, `That failed: ${error.message}.`));
  }
}

async function pollGroup() {
  if (currentPage()?.group) await loadPage();
}

/** For each sample order under way, by number: the text and region of its last step, and the steps left. */
const orders = new Map();
let sampleTurn = 0;
let lastOrder = 0;

/** The regions take turns. Each takes the next step of an order that has reached it, or else begins a new one. */
async function appendSample() {
  if (!byId("samples").checked || readings.length === 0) return;
  const regions = regionNames();
  const region = regions[sampleTurn++ % regions.length];
  const hasArrived = ([, { text, writer }]) =>
    (writer !== region || regions.length === 1) &&
    timeline.entries.some((it) => it.preview === text && it.origin === writer && !it.missing_in.includes(region));
  const [number, { steps }] = [...orders].findLast(hasArrived) ?? [++lastOrder, { steps: ["order", "payment", "shipment"] }];
  const text = `${steps[0]} ${number}`;
  await request("console/dev/sample", { region, text });
  orders.delete(number);
  if (steps.length > 1) orders.set(number, { text, writer: region, steps: steps.slice(1) });
}

const fault = (name, fields) => request("console/dev/fault", { fault: name, ...fields });

/** What an element with `data-action` does. Its other `data-` attributes are the argument. */
const actions = {
  split: ({ from, to }) => fault("split", { from, to }),
  cutOff: ({ region }) =>
    Promise.all(regionNames().filter((to) => to !== region).map((to) => fault("split", { from: region, to }))),
  heal: () => fault("heal"),
  kill: ({ node }) => fault("kill", { node }),
  restart: ({ node }) => fault("restart", { node }),
  signOut: () => signOut(null),
  watch({ topic }) {
    byId("shards").value = topic;
    scrollTo({ top: 0 });
  },
  select({ stamp }) {
    selected = selected?.stamp === stamp ? null : timeline.entries.find((entry) => entry.stamp === stamp);
    redrawTimeline();
  },
};

async function act({ target }) {
  const data = target.closest("[data-action]")?.dataset;
  if (!data) return;
  notify(null);
  try {
    await actions[data.action](data);
  } catch (error) {
    notify(`That failed: ${error.message}.`);
  }
}

document.addEventListener("click", act);
byId("timeline").addEventListener("keydown", (event) => event.key === "Enter" && act(event));
addEventListener("resize", redrawTimeline);
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  byId("token").value = "";
  byId("sign-in").hidden = true;
  notify(null);
  openPage();
});
addEventListener("hashchange", openPage);
byId("seek").addEventListener("submit", (event) => {
  event.preventDefault();
  const [shard, start] = [byId("seek-shard").value, byId("seek-start").value.trim()];
  history.pushState(null, "", address({ topic: currentPage().topic, shard, start }));
  openPage();
});

openPage();
repeat(GROUP_POLL_MS, pollGroup, showOutOfTouch);
repeat(POLL_MS, pollStatus, showOutOfTouch);
repeat(POLL_MS, pollTimeline, showNoTimeline);
repeat(SAMPLE_MS, appendSample, (error) => notify(`A sample may not have been appended: ${error.message}.`));
