// @ts-check
// Keeps a page up to date by asking for it again, and says so when it cannot.

/** How long an answer may take before the server counts as lost. One without a majority needs 3 s to say so. */
const LOST_MS = 4000;
/** How long to wait for an answer before asking anew. */
const GIVE_UP_MS = 15000;
const RETRY_MS = 1000;
/** The pause between two checks by a page that is not live. */
const PULSE_MS = 2000;

/** @type {(id: string) => HTMLElement} */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @type {(ms: number) => Promise<void>} */
const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
/** @type {(node: Node) => string} */
const idOf = (node) => (node instanceof Element && node.getAttribute("id")) || "";

/**
 * Makes a node like another, touching only what differs, so that focus, selection, typed text and open folds survive.
 * @param {Node} shown
 * @param {Node} fresh
 */
function patch(shown, fresh) {
  if (!(shown instanceof Element && fresh instanceof Element)) {
    if (shown.nodeValue !== fresh.nodeValue) shown.nodeValue = fresh.nodeValue;
    return;
  }
  // The server leaves a part empty if the page holds it.
  const hash = fresh.getAttribute("data-hash");
  if (hash && hash === shown.getAttribute("data-hash")) return;
  for (const name of shown.getAttributeNames()) {
    if (name !== "open" && !fresh.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    if (name !== "open" && shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  }
  patchChildren(shown, fresh);
}

/**
 * Pairs children by id, and those without one by their order.
 * @param {Element} shown
 * @param {ParentNode} fresh
 */
function patchChildren(shown, fresh) {
  const children = [...fresh.childNodes];
  const named = new Map([...shown.children].map((child) => [idOf(child), child]));
  const spare = [...shown.childNodes].filter((child) => !idOf(child));
  const kept = children.map((child) => {
    const at = idOf(child) ? -1 : spare.findIndex((old) => old.nodeName === child.nodeName);
    const old = at < 0 ? idOf(child) && named.get(idOf(child)) : spare.splice(at, 1)[0];
    if (!old || old.nodeName !== child.nodeName) return child;
    patch(old, child);
    return old;
  });
  const wanted = new Set(kept);
  for (const child of [...shown.childNodes]) if (!wanted.has(child)) child.remove();
  // Moving a node would take its focus away, so the one that has it stays, and the others move round it.
  let next = shown.firstChild;
  for (const child of kept) {
    if (child === next || child.contains(document.activeElement)) next = child.nextSibling;
    else shown.insertBefore(child, next);
  }
}

/**
 * Shows a banner above a page that is out of date, or with no markup, removes it.
 * @param {string} markup
 * @param {Date} asOf
 */
function warn(markup, asOf) {
  const banner = document.createElement("template");
  banner.innerHTML = markup;
  const when = banner.content.querySelector(".as-of");
  // The time is in the server's zone, like all others on the page.
  const { zone, offset } = document.body.dataset;
  const time = new Date(asOf.getTime() + 1000 * Number(offset)).toISOString().slice(11, 19);
  if (when) when.textContent = `What you see below is from ${time} ${zone}, and may no longer be true.`;
  patchChildren(byId("notice"), banner.content);
  document.body.classList.toggle("stale", markup !== "");
  document.title = (markup ? "Not live · " : "") + document.title.replace(/^Not live · /, "");
  const pulse = byId("pulse");
  if (pulse) Object.assign(pulse, { hidden: false, textContent: markup ? "Not live" : "Live" });
}

/** @returns {Promise<void>} */
function visible() {
  return new Promise((wake) => (document.hidden ? document.addEventListener("visibilitychange", () => wake(), { once: true }) : wake()));
}

let asOf = new Date();
const lost = () => warn(byId("lost").innerHTML, asOf);

/** @param {HTMLElement} main */
async function follow(main) {
  if (Number(main.dataset.every) && !byId("problem")) warn("", asOf);
  while (Number(main.dataset.every)) {
    await sleep(document.body.classList.contains("stale") ? RETRY_MS : Number(main.dataset.every));
    await visible();
    // After a sleep or a spell in the background, the page must not pass for current while it asks.
    const old = Date.now() - asOf.getTime() > GIVE_UP_MS && !document.body.classList.contains("stale");
    const watchdog = setTimeout(lost, old ? RETRY_MS : LOST_MS);
    try {
      const have = [...main.querySelectorAll("[data-hash]")].map((part) => part.getAttribute("data-hash"));
      const response = await fetch(location.href, { headers: { "Kestrel-Have": have.join(" ") || "-" }, signal: AbortSignal.timeout(GIVE_UP_MS) });
      const markup = await response.text();
      if (response.status === 401) return location.reload();
      if (response.ok) {
        const page = new DOMParser().parseFromString(markup, "text/html");
        patch(main, /** @type {HTMLElement} */ (page.getElementById("main")));
        document.title = page.title;
        asOf = new Date();
      }
      warn(response.ok ? "" : markup, asOf);
    } catch {
      lost();
    } finally {
      clearTimeout(watchdog);
    }
  }
  byId("pulse")?.remove();
  if (byId("who")) await watchSession();
}

/** Takes a page that is not live away when its session ends, and says so when its server does. */
async function watchSession() {
  for (;;) {
    await sleep(PULSE_MS);
    await visible();
    const watchdog = setTimeout(lost, LOST_MS);
    try {
      const response = await fetch("/pulse", { headers: { "Kestrel-Have": "-" }, signal: AbortSignal.timeout(GIVE_UP_MS) });
      // A reload would send a form again.
      if (response.status === 401) return location.replace(byId("problem") ? "/" : location.pathname + location.search);
      warn(response.ok ? "" : await response.text(), asOf);
    } catch {
      lost();
    } finally {
      clearTimeout(watchdog);
    }
  }
}

/** @type {() => Promise<boolean>} */
const answers = () => fetch("/static/icon.svg", { method: "HEAD", signal: AbortSignal.timeout(LOST_MS) }).then(() => true, () => false);

let leaving = false;
let cleared = false;

/**
 * Lets a link or a form go ahead only once the server has answered, since the browser's own error page would not lead to
 * the other machines. A second click meanwhile does nothing.
 * @param {Event} event
 * @param {() => void} again
 */
async function checkFirst(event, again) {
  if (cleared) return;
  event.preventDefault();
  if (leaving) return;
  leaving = true;
  cleared = await answers();
  if (cleared) {
    again();
  } else {
    lost();
    byId("notice").scrollIntoView();
  }
  cleared = leaving = false;
}

/** Marks, for every page of this server, a sign-out that it has yet to answer. Script cannot discard the cookie. */
const SIGNING_OUT = "signing-out";

/** Hides the page, and sends the form as soon as the server answers. */
async function signOut() {
  localStorage.setItem(SIGNING_OUT, "yes");
  document.body.classList.add(SIGNING_OUT);
  while (!(await answers())) await sleep(RETRY_MS);
  const form = /** @type {HTMLFormElement} */ (byId("sign-out"));
  // The redirect keeps a link's ticket, which is redeemed afterwards.
  if (byId("sign-in")) form.action += location.hash;
  form.submit();
}

addEventListener("click", (event) => {
  // The second half of a double click may fall on the page that the first has opened.
  if (event.detail > 1 && event.target instanceof Element && event.target.closest("button, a")) return event.preventDefault();
  const link = event.target instanceof Element && event.target.closest("a");
  if (!link || link.origin !== location.origin || event.ctrlKey || event.metaKey || event.shiftKey) return;
  if (link.hash && link.pathname === location.pathname) return;
  const target = link.href;
  checkFirst(event, () => location.assign(target));
});

addEventListener("submit", (event) => {
  const form = /** @type {HTMLFormElement} */ (event.target);
  if (form !== byId("sign-out")) return checkFirst(event, () => form.requestSubmit(event.submitter));
  event.preventDefault();
  signOut();
});

/** Trades the ticket in a link's fragment for a cookie. */
function redeem() {
  const form = byId("sign-in");
  if (!(form instanceof HTMLFormElement) || location.pathname !== "/sign-in" || !location.hash) return;
  form.ticket.value = location.hash.slice(1);
  history.replaceState(null, "", location.pathname);
  form.submit();
}

// Paper has no folds.
addEventListener("beforeprint", () => document.querySelectorAll("details").forEach((fold) => (fold.open = true)));
if (byId("print")) Object.assign(byId("print"), { hidden: false, onclick: () => print() });

if (byId("sign-out") && localStorage.getItem(SIGNING_OUT)) {
  signOut();
} else {
  if (byId("sign-in")) localStorage.removeItem(SIGNING_OUT);
  addEventListener("hashchange", redeem);
  redeem();
}
follow(byId("main"));
