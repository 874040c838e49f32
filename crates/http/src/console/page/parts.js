// The small parts that every page is made of.

import { html } from "./dom.js";

export const badge = (tone, text) => html("span", { class: `badge ${tone}` }, text);
export const cell = (...children) => html("td", {}, children);
export const figure = (text) => html("td", { class: "figure" }, text);
export const heading = (text) => html("th", {}, text);
export const figureHeading = (text) => html("th", { class: "figure" }, text);
export const table = (headings, rows) => html("table", {}, html("tr", {}, headings), rows);
export const note = (...children) => html("p", { class: "quiet" }, children);

/** main.js handles the click, with `data` as the action's argument. */
export function button(label, action, data, attributes = {}) {
  const named = Object.entries({ action, ...data }).map(([name, value]) => [`data-${name}`, value]);
  return html("button", { class: "small", ...Object.fromEntries(named), ...attributes }, label);
}

/** A page is named by the address's fragment, such as `#topic=orders&start=oldest`. */
export const address = (fields) => `#${new URLSearchParams(Object.entries(fields).filter(([, value]) => value))}`;

export const link = (text, fields) => html("a", { href: address(fields) }, text);
