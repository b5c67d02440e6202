// Building the page from data. Text only ever becomes text nodes, so no id or reason can be taken for markup.

const LEAST_ROOM = 200; // pixels; a panel that is not laid out yet has none

export const byId = (id) => document.getElementById(id);

/** h("p.note.bad", {title: "…"}, "text", child, [more]). The attributes may be left out. */
export const h = builder("http://www.w3.org/1999/xhtml");
export const svg = builder("http://www.w3.org/2000/svg");

/** The API puts commands between backticks. */
export const withCode = (words) => words.split("`").map((part, index) => (index % 2 ? h("code", part) : part));

function builder(namespace) {
  return (selector, ...children) => {
    const [tag, ...classes] = selector.split(".");
    const element = document.createElementNS(namespace, tag);
    if (classes.length) element.setAttribute("class", classes.join(" "));
    if (children[0]?.constructor === Object) {
      for (const [name, value] of Object.entries(children.shift())) element.setAttribute(name, value);
    }
    element.append(...children.flat(Infinity).filter((child) => child || child === 0));
    return element;
  };
}

/** Changes only what differs, so that an update keeps the reader's scrolling, focus, selection and open lists. */
export function show(id, ...children) {
  match(byId(id), h("div", children));
}

function match(shown, wanted) {
  const children = [...wanted.childNodes];
  children.forEach((child, index) => {
    const old = shown.childNodes[index];
    if (!old) shown.append(child);
    else if (old.isEqualNode(child)) return;
    else if (old.nodeName !== child.nodeName || child.nodeType === Node.TEXT_NODE) old.replaceWith(child);
    else {
      for (const name of old.getAttributeNames()) if (!child.hasAttribute(name) && name !== "open") old.removeAttribute(name);
      for (const { name, value } of child.attributes) old.setAttribute(name, value);
      match(old, child);
    }
  });
  while (shown.childNodes.length > children.length) shown.lastChild.remove();
}

/** The pixels across a panel, inside its padding. */
export const roomIn = (id) =>
  Math.max(byId(id).clientWidth - 2 * parseFloat(getComputedStyle(byId(id)).paddingLeft), LEAST_ROOM);
