#include "judge/office.h"

#include <fmt/format.h>

#include <ranges>

namespace pledger::reference {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr Duration kTimeToEnterAFile = 100ms;

bool is_open(const json& view) { return !view.is_null() && view.at("receipt").is_null(); }
bool is_held(const json& view) { return is_open(view) && view.at("status") == "awaiting_approval"; }

bool is_retry(const Act& act) {
  return act.verb == Verb::try_again || act.verb == Verb::retry_file;
}

// Whether the act may start a new round of the request that has this view.
bool is_free(const json& view, const Act& act) {
  if (view.is_null()) return act.verb != Verb::retry_file;
  if (view.contains("may_repay_again")) return act.verb == Verb::try_again;
  return is_retry(act) && !is_open(view) && view.at("status") != "committed";
}

json body_of(Operation operation, const Order& order) {
  json body{{"operation", to_string(operation)}, {"ref", order.ref}};
  if (order.amount != Amount{}) body["amount"] = to_string(order.amount);
  if (has_counterparty(operation)) body["counterparty"] = kMemberNames.at(order.other);
  return body;
}

std::string csv_of(const std::vector<Order>& rows) {
  std::string text = "reference,operation,amount,counterparty\n";
  for (const Order& row : rows) {
    const json cells = body_of(row.operation, row);
    text += fmt::format("{},{},{},{}\n", row.ref, row.verb(), cells.value("amount", ""),
                        cells.value("counterparty", ""));
  }
  return text;
}

// Random acts often repeat or contradict earlier ones. No other error is a fair answer to them.
void expect_fair(const service::Response& reply, std::string_view line) {
  static const std::set<std::string> kFair{
      "",          "conflict",           "undone",
      "no_change", "over_line",          "catching_up",
      "bad_rows",  "needs_confirmation", "not_awaiting_approval"};
  if (!kFair.contains(reply.code())) {
    throw Broken{"true_answers", fmt::format("{} got {}", line, reply.text)};
  }
}

}  // namespace

std::vector<Name> names_of(const Order& order) {
  if (order.is_pair) return {{Operation::draw, order.ref}, {Operation::pay, order.ref}};
  return {name_of(order.operation, order.ref)};
}

json Office::look_up(const Name& name, const std::string& clerk) {
  const auto ask = [&](Operation operation) {
    const service::Response reply = site.call(
        clerk,
        fmt::format("GET /v1/requests?operation={}&ref={}", to_string(operation), name.second));
    if (reply.code() == "not_found" || reply.code() == "conflict") return json();
    if (reply.status != 200) throw Broken{"true_answers", "a look-up got " + reply.text};
    return world_.record.sightings
        .emplace_back(Sighting{copy_, clerk, reply.json(), world_.loop.now()})
        .view;
  };
  json view = ask(name.first);
  if (name.first != Operation::accept || is_open(view)) return view;
  json returned = ask(Operation::return_payment);
  const bool is_later = !returned.is_null() && (view.is_null() || is_open(returned) ||
                                                returned["receipt"] > view["receipt"]);
  return is_later ? returned : view;
}

std::vector<Order> Office::with_payment_ids(const std::vector<Order>& orders) {
  std::vector<Order> known;
  for (const Order& order : orders) {
    if (!answers_a_payment(order.operation)) {
      known.push_back(order);
      continue;
    }
    world_.seal();
    world_.read_ledger();
    world_.loop.run_for(20ms);
    for (const Event& event : world_.record.events) {
      if (!event.deed.is_received || event.ref != order.ref) continue;
      known.push_back(
          {order.operation, to_string(event.deed.payment), event.deed.amount, order.other});
    }
  }
  return known;
}

void Office::enter(const Act& act) {
  for (const Order& order : with_payment_ids(act.orders)) {
    std::string line = "POST /v1/requests";
    json body = body_of(order.operation, order);
    if (order.is_pair) {
      line = "POST /v1/draw-and-pay";
      body.erase("operation");
    } else if (answers_a_payment(order.operation)) {
      line = fmt::format("POST /v1/payments/{}", order.verb());
      body = {{"ids", {order.ref}}};
    }
    if (act.verb == Verb::try_again) body["try_again"] = true;
    offer(act, {order}, line, body.dump());
  }
}

void Office::upload(const Act& act) {
  const std::vector<Order> rows = with_payment_ids(act.orders);
  if (rows.empty()) return;
  const auto reply = offer(act, rows, "POST /v1/imports?name=" + act.file, csv_of(rows));
  if (reply.code().empty()) files[act.file] = {reply.json().at("id"), rows};
}

void Office::retry_file(const Act& act) {
  if (!files.contains(act.file)) return;
  const auto& [id, rows] = files.at(act.file);
  offer(act, rows, "POST /v1/imports/" + id + "/retry?rows=refused,rejected,returned,corrected",
        "");
}

std::optional<Attempt> Office::new_attempt(const Name& name, const json& before,
                                           const json& after) const {
  if (after.is_null() || after.at("entered_by") == "(wallet)") return std::nullopt;
  if (!is_open(after) && after.at("entered_by").is_null()) return std::nullopt;
  if (before.is_null()) return Attempt{name};
  if (!is_open(before)) {
    if (after["receipt"] == before["receipt"]) return std::nullopt;
    return Attempt{name, before["receipt"].at("position")};
  }
  // The last round may have ended while the call was under way.
  if (!is_open(after) || after.at("entered_at") == before.at("entered_at")) return std::nullopt;
  Attempt next = latest_.at(name).second;
  ++next.skipped;
  return next;
}

// A retry's new draw shows in no look-up until it commits, which may be during a later call.
bool Office::had_left_before(Instant call, const Attempt& attempt) {
  world_.seal();
  world_.read_ledger();
  const Event* ending = world_.record.ending(attempt);
  return ending != nullptr && ending->sending->copy == copy_ && ending->sending->at < call;
}

bool Office::has_repaid_before(Instant call, const Order& row) {
  if (row.operation != Operation::repay) return false;
  world_.seal();
  world_.read_ledger();
  const Event* repayment = world_.record.repayment_of(row);
  return repayment != nullptr && repayment->at < call;
}

// A file's retry takes a row only if it is the last thing that was stated under its reference.
bool Office::was_restated(const Order& row) const {
  return std::ranges::any_of(names_of(row), [&](const Name& name) {
    const Order& last = stated_.at(name);
    return last.amount != row.amount || (name.first != Operation::draw && last.other != row.other);
  });
}

service::Response Office::offer(const Act& act, const std::vector<Order>& orders,
                                const std::string& line, const std::string& body) {
  std::vector<Entry>& entries = world_.record.entries;
  const bool is_file = !act.file.empty();
  std::map<Name, json> before;
  for (const Order& order : orders) {
    for (const Name& name : names_of(order)) before[name] = look_up(name);
    const Name draw{Operation::draw, order.ref};
    if (order.operation == Operation::pay && !order.is_pair) before[draw] = look_up(draw);
  }
  const Instant called = world_.loop.now();
  const ledger::Position read_before = site.read();
  world_.note(to_string(act));
  service::Response reply = site.call(act.clerk, line, body);
  const Instant answered = world_.loop.now();
  expect_fair(reply, line);
  if (!reply.code().empty()) world_.note("  and is told " + reply.text.substr(0, 200));
  if (is_file) world_.loop.run_for(kTimeToEnterAFile);

  std::vector<size_t> above;
  const size_t first_of_call = entries.size();
  for (const Order& order : orders) {
    Entry entry{order, copy_, act.clerk, is_file, {}, is_file ? above : single_ones_[act.clerk]};
    bool needs_approval = false;
    bool was_ignored = reply.code().empty() || reply.code() == "no_change";
    for (const Name& name : names_of(order)) {
      const ledger::Position read = site.read();
      const json after = look_up(name, act.clerk);
      was_ignored = was_ignored && is_free(before[name], act) && !is_answer(order.operation) &&
                    after == before[name];
      // The draw that shows now is that of the open try, which this call has only repeated.
      const bool is_redraw = order.is_pair && name.first == Operation::draw && !is_retry(act) &&
                             !before[name].is_null() && !is_open(before[name]) &&
                             is_open(before[{Operation::pay, order.ref}]);
      auto attempt = is_redraw ? std::nullopt : new_attempt(name, before[name], after);
      if (!attempt || (!is_open(after) && had_left_before(called, *attempt))) continue;
      // A retry may follow a refusal at another copy that this one read only during the call.
      if (is_retry(act) && !is_open(before[name]) && is_open(after)) {
        world_.read_ledger();
        const Event* earlier = world_.record.ending(*attempt);
        if (earlier != nullptr && earlier->position < read && !earlier->has_committed() &&
            earlier->sending->copy != copy_) {
          attempt->after = earlier->position;
        }
      }
      needs_approval = needs_approval || is_held(after);
      latest_[name] = {entries.size(), entry.attempts.emplace_back(*attempt)};
    }
    if (act.verb == Verb::retry_file && was_restated(order)) {
      if (!entry.attempts.empty())
        throw Broken{"true_answers", to_string(order) + " was tried again after its correction"};
      was_ignored = false;
    }
    if (act.verb == Verb::upload ? reply.code().empty() : !is_file && !entry.attempts.empty()) {
      for (const Name& name : names_of(order)) stated_[name] = order;
    }
    if (was_ignored && !(is_file && has_repaid_before(called, order)))
      throw Broken{"true_answers", to_string(order) + " was not entered"};
    if (!entry.attempts.empty() && !reply.code().empty()) {
      throw Broken{"true_answers", to_string(order) + " was entered by a call that was refused"};
    }
    const Name draw{Operation::draw, order.ref};
    if (order.operation == Operation::pay && entry.attempts.size() == 1 && latest_.contains(draw)) {
      const auto& [index, drawing] = latest_.at(draw);
      const bool is_above = index >= first_of_call && index < entries.size() &&
                            entries[index].order.amount == order.amount;
      if (is_above ||
          (is_open(before[draw]) && before[draw].at("amount") == to_string(order.amount))) {
        entry.draw = drawing;
      }
    }
    if (!entry.attempts.empty() || reply.code() == "over_line") {
      entry.entered = called;
      entry.answered = answered;
      entry.is_tried_again = act.verb == Verb::try_again;
      entry.read = read_before;
      entries.push_back(std::move(entry));
      if (!needs_approval) start(entries.size() - 1, called);
    }
    for (const Name& name : names_of(order)) {
      if (!latest_.contains(name)) continue;
      const size_t holder = latest_.at(name).first;
      const Order& held = entries[holder].order;
      const bool agrees = held.amount == order.amount &&
                          (name.first == Operation::draw ||
                           (held.operation == order.operation && held.other == order.other));
      if (agrees && (above.empty() || above.back() != holder)) {
        above.push_back(holder);
        if (!reply.code().empty()) continue;
        if (is_file) in_files_.insert(holder);
        if (!is_file && !needs_approval && is_open(before[name])) seat(holder, act.clerk);
      }
    }
  }
  return reply;
}

// A clerk who repeats an open request gives it a place in her own order, unless it awaits a person.
void Office::seat(size_t index, const std::string& clerk) {
  const auto is_it = [index](size_t other) { return other == index; };
  const bool awaits_a_person = !world_.record.entries[index].started ||
                               std::ranges::any_of(std::views::values(behind_held_draws_), is_it);
  std::vector<size_t>& own = single_ones_[clerk];
  if (!awaits_a_person && std::ranges::none_of(own, is_it)) own.push_back(index);
}

bool Office::is_awaited_by_a_row(size_t index) const {
  const std::vector<Entry>& entries = world_.record.entries;
  for (size_t other = index + 1; other < entries.size(); ++other) {
    const bool pays_from_it =
        entries[other].draw && entries[other].order.ref == entries[index].order.ref;
    if (pays_from_it && is_awaited_by_a_row(other)) return true;
  }
  return in_files_.contains(index);
}

void Office::start(size_t index, Instant at) {
  Entry& entry = world_.record.entries[index];
  entry.started = at;
  if (!entry.is_row) {
    // A payment takes its place among its clerk's requests only once its draw is approved.
    const size_t drawing = entry.draw ? latest_.at(entry.draw->name).first : index;
    if (!world_.record.entries[drawing].started) {
      behind_held_draws_[drawing] = index;
      return;
    }
    // One that a row waits for keeps the place of its entry.
    if (!is_awaited_by_a_row(index)) entry.follows = single_ones_[entry.clerk];
    single_ones_[entry.clerk].push_back(index);
  }
  if (const auto payment = behind_held_draws_.extract(index)) start(payment.mapped(), at);
}

std::vector<size_t> Office::held() {
  std::set<size_t> found;
  for (const auto& [name, latest] : latest_) {
    const Entry& entry = world_.record.entries[latest.first];
    if (!entry.started && !entry.was_rejected && is_held(look_up(name))) found.insert(latest.first);
  }
  const json listed = site.call(kBoss, "GET /v1/approvals?limit=1").json();
  if (listed.at("count") > found.size())
    throw Broken{"whole_pair", "too many await: " + listed.dump()};
  return {found.begin(), found.end()};
}

void Office::decide(const Act& act) {
  const std::vector<size_t> waiting = held();
  if (waiting.empty()) return;
  const auto named = std::ranges::find(waiting, act.orders.at(0).ref, [&](size_t index) {
    return world_.record.entries[index].order.ref;
  });
  decide(named == waiting.end() ? waiting.front() : *named, act.verb == Verb::approve);
}

// In a rejection, either half of a pair stands for both.
void Office::decide(size_t index, bool approves) {
  Entry& entry = world_.record.entries[index];
  const Operation named =
      entry.order.is_pair ? world_.dice.pick(entry.attempts).name.first : entry.order.operation;
  json restated = body_of(approves ? entry.order.operation : named, entry.order);
  if (approves) restated["operation"] = entry.order.verb();
  const json body{{"requests", json::array({restated})}};
  const std::string line = approves ? "POST /v1/approvals/approve" : "POST /v1/approvals/reject";
  const Instant called = world_.loop.now();
  world_.note(to_string(Act{approves ? Verb::approve : Verb::reject, {entry.order}, copy_, kBoss}));
  if (!approves) {
    // The answer waits for the ledger, and the history goes on meanwhile.
    entry.was_rejected = site.send_and_leave(kBoss, line, body.dump());
    return;
  }
  const service::Response reply = site.call(kBoss, line, body.dump());
  expect_fair(reply, line);
  if (reply.code().empty()) start(index, called);
}

}  // namespace pledger::reference
