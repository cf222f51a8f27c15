// Builds elements. Strings only ever become text nodes or attribute values, never markup.

export const findElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  const { onSelect, style, ...plainAttributes } = attributes;
  for (const [name, value] of Object.entries(plainAttributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style ?? {})) element.style.setProperty(name, value);
  if (onSelect) element.addEventListener("click", onSelect);
  element.append(...children.flat());
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Replaces the children of the element `id`, and keeps the focus on the descendant with the same id. */
export function replaceContent(id, ...children) {
  const focusedId = document.activeElement?.id;
  findElement(id).replaceChildren(...children.flat());
  if (focusedId) findElement(focusedId)?.focus({ preventScroll: true });
}

/** `columns` is a list of `{title, isNumeric, getCell}`. */
export function createTable(columns, rows, isSelected = () => false) {
  const createCell = (tag, column, content) => createElement(tag, { class: column.isNumeric ? "numeric" : "" }, content);
  const createRow = (row) =>
    createElement(
      "tr",
      { class: isSelected(row) ? "selected" : "" },
      columns.map((column) => createCell("td", column, column.getCell(row))),
    );
  const header = createElement("tr", {}, columns.map((column) => createCell("th", column, column.title)));
  return createElement("table", {}, createElement("thead", {}, header), createElement("tbody", {}, rows.map(createRow)));
}

export function createBar(fraction) {
  const percent = 100 * Math.min(1, Math.max(0, fraction || 0));
  return createElement("span", { class: "bar", style: { "--fill": `${percent}%` } });
}

/** `state` is a class of style.css that sets `--state-color`. */
export const createBadge = (state, text = state) => createElement("span", { class: `badge ${state}` }, text);

export const createNote = (text) => createElement("p", { class: "note" }, text);

export const createLink = (id, text, onSelect) => createElement("button", { id, class: "link", onSelect }, text);
