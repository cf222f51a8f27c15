// Builds elements, and updates the page in place. Strings only ever become text nodes or attribute values, never markup.

import { formatFragment } from "./selection.js";

const MAX_ROW_COUNT = 500;

export const findElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  const { style, ...plainAttributes } = attributes;
  for (const [name, value] of Object.entries(plainAttributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style ?? {})) element.style.setProperty(name, value);
  for (const child of children.flat()) element.append(child);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** A table row is identified by its first descendant with an id. */
const getNodeKey = (node) =>
  `${node.nodeName}#${node.id || (node.nodeName === "TR" && node.querySelector("[id]")?.id) || ""}`;

const isInUse = (node) => node.contains(document.activeElement) || getSelection().containsNode(node, true);

function updateNode(node, template) {
  if (node.isEqualNode(template)) return;
  if (node.nodeType === Node.TEXT_NODE) return void (node.data = template.data);
  for (const name of new Set([...node.getAttributeNames(), ...template.getAttributeNames()])) {
    const value = template.getAttribute(name);
    if (value === null) node.removeAttribute(name);
    // The security policy forbids setting this attribute directly.
    else if (name === "style") node.style.cssText = value;
    else if (value !== node.getAttribute(name)) node.setAttribute(name, value);
  }
  reconcileChildren(node, [...template.childNodes]);
}

/** Keeps every node that still exists, because replacing or moving one loses its click, focus and text selection. */
function reconcileChildren(parent, templates) {
  const unmatchedNodes = Map.groupBy(parent.childNodes, getNodeKey);
  const nodes = templates.map((template) => {
    const node = unmatchedNodes.get(getNodeKey(template))?.shift();
    if (node) updateNode(node, template);
    return node ?? template;
  });
  for (const node of [...unmatchedNodes.values()].flat()) node.remove();
  let previous = null;
  for (const node of nodes) {
    const getSuccessor = () => (previous ? previous.nextSibling : parent.firstChild);
    while (getSuccessor() !== node) {
      if (node.parentNode === parent && isInUse(node)) getSuccessor().remove();
      else parent.insertBefore(node, getSuccessor());
    }
    previous = node;
  }
}

/** The links in `parent` form one tab stop: the focused one, or else the first. */
export function updateChildren(parent, ...children) {
  const template = createElement("div", {}, ...children);
  const links = [...template.querySelectorAll("a[id]")];
  (links.find((link) => link.id === document.activeElement?.id) ?? links[0])?.setAttribute("tabindex", 0);
  parent.toggleAttribute("data-link-group", links.length > 0);
  reconcileChildren(parent, [...template.childNodes]);
}

export const replaceContent = (id, ...children) => updateChildren(findElement(id), ...children);

/** Moves the focus among the links of one tab stop with the arrow keys. */
export function moveFocus(event) {
  const group = event.target.closest("[data-link-group]");
  if (!group) return;
  const columnCount = getComputedStyle(group).gridTemplateColumns.split(" ").length;
  const offset = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount }[event.key];
  const links = [...group.querySelectorAll("a[id]")];
  const link = links[links.indexOf(event.target) + offset];
  if (!link) return;
  event.preventDefault();
  [event.target.tabIndex, link.tabIndex] = [-1, 0];
  link.focus();
}

/** Returns `base` and the names in `flags` whose value is true, as a class attribute. */
export const formatClasses = (base, flags) => [base, ...Object.keys(flags).filter((name) => flags[name])].join(" ");

/** `columns` is a list of `{title, isNumeric, isSecondary, getCell}`. A narrow screen omits the secondary ones. */
export function createTable(columns, rows, isSelected = () => false) {
  const createCell = (tag, column, content) =>
    createElement(
      tag,
      { class: formatClasses("", { numeric: column.isNumeric, secondary: column.isSecondary }) },
      content,
    );
  const createRow = (row, index) =>
    createElement(
      "tr",
      { class: isSelected(row) ? "selected" : "" },
      columns.map((column) => createCell("td", column, column.getCell(row, index))),
    );
  const header = createElement(
    "tr",
    {},
    columns.map((column) => createCell("th", column, column.title)),
  );
  return createElement(
    "table",
    {},
    createElement("thead", {}, header),
    createElement("tbody", {}, rows.map(createRow)),
  );
}

/** Returns at most `maxCount` of `items` in their order: the ones for which `isRequired` holds, and then the first. */
export function limitItems(items, maxCount, isRequired) {
  const shownItems = new Set(items.length > maxCount ? items.filter(isRequired).slice(0, maxCount) : []);
  for (let index = 0; shownItems.size < maxCount && index < items.length; index++) shownItems.add(items[index]);
  return items.filter((item) => shownItems.has(item));
}

/** Like `createTable`, with at most `MAX_ROW_COUNT` rows, which include the selected one, and a note on the others. */
export function createLimitedTable(columns, rows, isSelected, describeOmitted) {
  const shownRows = limitItems(rows, MAX_ROW_COUNT, isSelected);
  const omittedCount = rows.length - shownRows.length;
  return [createTable(columns, shownRows, isSelected), ...(omittedCount ? [createNote(describeOmitted(omittedCount))] : [])];
}

export function createBar(fraction) {
  const percent = 100 * Math.min(1, Math.max(0, fraction || 0));
  return createElement("span", { class: "bar", style: { "--fill": `${percent}%` } });
}

/** `state` is a class of style.css that sets `--state-color`. */
export const createBadge = (state, text = state) => createElement("span", { class: `badge ${state}` }, text);

export const createWrappedText = (text) => createElement("span", { class: "wrapped" }, text);

export const createNote = (text) => createElement("p", { class: "note" }, text);

/** Returns the attributes of a link that applies `change` to the selection. */
export const getLinkAttributes = (change) => ({ href: formatFragment(change), tabindex: -1 });

export const createLink = (id, text, change, attributes = {}) =>
  createElement("a", { id, ...getLinkAttributes(change), ...attributes }, text);

export const createSiteLink = (idPrefix, site) => createLink(`${idPrefix}-${site}`, site, { site }, { class: "name" });

export const createSvgText = (x, y, anchor, text, className = "") =>
  createSvgElement("text", { x, y, "text-anchor": anchor, class: className }, text);

export const createRule = ({ left, right }, y, className) =>
  createSvgElement("line", { x1: left, x2: right, y1: y, y2: y, class: className });

/** The selection for which each scrolling table last showed its selected row. */
const revealedSelections = new WeakMap();

/** Scrolls each table to its selected row, once for each selection, so that the user can scroll away. */
export function revealSelectedRows() {
  for (const container of document.querySelectorAll(".card:not(.missing) .scroll")) {
    const row = container.querySelector("tr.selected");
    if (!row || revealedSelections.get(container) === location.hash) continue;
    revealedSelections.set(container, location.hash);
    const [outer, inner] = [container, row].map((element) => element.getBoundingClientRect());
    if (inner.top < outer.top + container.querySelector("th").offsetHeight || inner.bottom > outer.bottom)
      container.scrollTop += inner.top - outer.top - (outer.height - inner.height) / 2;
  }
}
