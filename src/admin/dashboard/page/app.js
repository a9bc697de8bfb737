// Logs in, polls the job's state, and fills the page. Names and messages only ever become text nodes.

import { describeBound, drawClocks, drawSeries, timeOfDay } from "./charts.js";

const POLL_MILLIS = 1000;
const PATIENCE_MILLIS = 10000;
const WARNINGS_SHOWN = 5;
const TABLES_NAMED = 3;

const byId = (id) => document.getElementById(id);
const percent = (share) => `${Math.round(100 * share)}%`;
const whole = (number) => Math.round(number).toLocaleString("en");
const rounded = (number) => String(Number(number.toPrecision(4)));
const goodputOf = (sample) => (sample.blocked_share === null ? null : 1 - sample.blocked_share);
const describeMode = ({ mode, bound }) => (mode === null ? "unknown" : describeBound(bound ?? -1));

function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

async function call(method, path) {
  const response = await fetch(`api/${path}`, {
    method,
    headers: { Authorization: `Bearer ${encodeURIComponent(sessionStorage.password)}` },
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  });
  const body = await response.json();
  if (response.status === 401) logOut("That is not this job's password.");
  if (!response.ok) throw new Error(body.error);
  return body;
}

function showVerdict(text, stopped) {
  byId("verdict").textContent = text;
  byId("verdict").classList.toggle("stopped", stopped);
}

function showWarnings(warnings) {
  const lines = warnings.slice(0, WARNINGS_SHOWN);
  if (warnings.length > lines.length) lines.push(`and ${warnings.length - lines.length} more`);
  byId("warnings").replaceChildren(...lines.map((line) => make("li", {}, line)));
}

function showFigures(state) {
  const recent = (value, format) => {
    const figure = state.samples.length === 0 ? null : value(state.samples.at(-1));
    return figure === null ? "–" : format(figure);
  };
  const count = (kind) => state.workers.filter((worker) => worker.state === kind).length;
  const { pending } = state;
  const change = pending ? ` → ${describeMode(pending)} at clock ${pending.boundary}` : "";
  const figures = {
    job: state.job,
    mode: describeMode(state) + change + (state.auto ? " (auto)" : ""),
    goodput: recent(goodputOf, percent),
    examples: recent((sample) => sample.examples_per_second, whole),
    live: whole(count("live")) + (count("parked") > 0 ? ` + ${whole(count("parked"))} parked` : ""),
    spread: state.min_clock === null ? "–" : `${state.min_clock} to ${state.max_clock}`,
    age: recent((sample) => sample.read_age, (age) => `${age.toFixed(1)} clocks`),
    fresh: state.fresh_share === null ? "–" : percent(state.fresh_share),
    promoted: state.promoted?.version ?? "–",
  };
  for (const part of ["compute", "quorum", "transfer", "commit"]) {
    figures[part] = recent(
      (sample) => sample.step_seconds?.[part] ?? null,
      (seconds) => `${whole(1000 * seconds)} ms`,
    );
  }
  for (const [id, text] of Object.entries(figures)) byId(id).textContent = text;
}

// A line for each rate. A schedule shows only in the rounds, so it is that of a table's last.
function showRates(tables) {
  const namesByRate = new Map();
  for (const { name, lr, last_lr, pending } of tables) {
    if (lr === null) continue;
    const change = pending ? ` (set to ${rounded(pending.lr)} from clock ${pending.boundary})` : "";
    const rate = rounded(last_lr ?? lr) + change;
    if (!namesByRate.has(rate)) namesByRate.set(rate, []);
    namesByRate.get(rate).push(name);
  }
  const line = ([rate, names]) => {
    const rest = names.length > TABLES_NAMED ? ` and ${names.length - TABLES_NAMED} more` : "";
    return make("li", {}, make("b", {}, rate), names.slice(0, TABLES_NAMED).join(", ") + rest);
  };
  byId("rates").replaceChildren(...[...namesByRate].map(line));
}

function showPasses(passes) {
  const isDone = (pass) => pass.saved === pass.items;
  const line = ({ name, saved, items }) => {
    const share = items === 0 ? 1 : saved / items;
    const figures = `${Math.floor(100 * share)}%, ${whole(saved)} of ${whole(items)} items`;
    return make("li", {}, make("b", {}, name), make("progress", { value: share }), figures);
  };
  byId("passes").replaceChildren(...[...passes].reverse().sort((a, b) => isDone(a) - isDone(b)).map(line));
}

// A chart for each name that workers have reported.
function showMetrics(samples) {
  const names = [...new Set(samples.flatMap((sample) => Object.keys(sample.metrics)))].sort();
  const charts = names.map(() => byId("loss-chart").cloneNode());
  const card = (name, index) => {
    charts[index].removeAttribute("id");
    charts[index].setAttribute("aria-label", `${name} over time`);
    return make("section", { className: "card" }, make("h2", {}, name), charts[index]);
  };
  byId("metrics").replaceChildren(...names.map(card));
  names.forEach((name, index) =>
    drawSeries(charts[index], samples, {
      value: ({ metrics }) => (Object.hasOwn(metrics, name) ? metrics[name] : null),
      format: rounded,
      empty: "It has been reported only once.",
    }),
  );
}

function showNodes(nodes) {
  const groups = new Map([["coordinator", []], ["etcd", []]]);
  for (const node of nodes) {
    const key = node.role === "replica" ? (node.shard ?? "spare") : node.role;
    groups.set(key, [...(groups.get(key) ?? []), node]);
  }
  const square = (node) =>
    make("span", {
      className: `node ${node.state} ${node.leader ? "leader" : ""}`,
      title: `${node.name} at ${node.address}: ${node.state.replace("_", " ")}`,
    });
  const group = ([key, members]) =>
    make(
      "div",
      { className: typeof key === "number" ? "group" : "group service" },
      make("b", {}, key),
      ...members.map(square),
    );
  byId("nodes").replaceChildren(...[...groups].map(group));
}

function showEvents(events) {
  const line = (event) => make("li", {}, make("time", {}, timeOfDay(event.unix_millis)), event.text);
  byId("events").replaceChildren(...events.map(line).reverse());
}

function show(state) {
  byId("login").hidden = true;
  byId("page").hidden = false;
  const bottleneck = state.samples.at(-1)?.bottleneck;
  const reasons = [state.waiting_for && `Waiting for ${state.waiting_for}.`, bottleneck && `Bound by ${bottleneck}.`];
  const waiting = reasons.filter(Boolean).join(" ") || "Nothing is waiting.";
  showVerdict(state.can_commit ? waiting : `The job cannot commit. ${waiting}`, !state.can_commit);
  showWarnings(state.warnings);
  showFigures(state);
  showRates(state.tables);
  showPasses(state.passes);
  showNodes(state.nodes);
  showEvents(state.events);
  drawClocks(byId("clocks"), state);
  drawSeries(byId("goodput-chart"), state.samples, {
    value: goodputOf,
    format: percent,
    range: [0, 1],
    empty: "No worker has been running.",
  });
  drawSeries(byId("loss-chart"), state.samples, {
    value: (sample) => sample.loss,
    format: rounded,
    empty: "No worker has reported a loss with its push.",
  });
  showMetrics(state.samples);
}

async function refresh() {
  try {
    const state = await call("GET", "state");
    if (sessionStorage.password) show(state);
  } catch (error) {
    showVerdict(`This page is out of date (${error.message}). Any coordinator can serve it.`, true);
  }
}

async function poll() {
  if (sessionStorage.password && !document.hidden) await refresh();
  setTimeout(poll, POLL_MILLIS);
}

function logOut(reason = "") {
  sessionStorage.removeItem("password");
  byId("page").hidden = true;
  byId("login").hidden = false;
  byId("login-error").textContent = reason;
}

async function switchMode() {
  const mode = byId("new-mode").value;
  const to = mode === "bounded" ? byId("new-bound").value : mode;
  byId("apply").disabled = true;
  try {
    const { boundary } = await call("POST", `mode?to=${encodeURIComponent(to)}`);
    byId("switch-result").textContent = `Switches at clock ${boundary}.`;
  } catch (error) {
    byId("switch-result").textContent = `Not confirmed: ${error.message}`;
  }
  byId("apply").disabled = false;
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.password = byId("password").value.trim();
  byId("password").value = "";
  refresh();
});
byId("switch").addEventListener("submit", (event) => {
  event.preventDefault();
  switchMode();
});
byId("new-mode").addEventListener("change", () => {
  byId("new-bound").disabled = byId("new-mode").value !== "bounded";
});
byId("logout").addEventListener("click", () => logOut());

if (!sessionStorage.password) logOut();
poll();
