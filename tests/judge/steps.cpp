#include "judge/steps.h"

namespace pledger::reference {
namespace {

Step step_of(const Event& first, const Event& last) {
  Step step{nullptr, &first, &last, last.deed, first.outcome, {}, first.at, last.at};
  if (last.has_committed() && !last.freezes) step.taken = last.before.taken(last.deed);
  return step;
}

Step refused_call(const Entry& entry) {
  const Order& order = entry.order;
  return {.entry = &entry,
          .deed = {Operation::pay, order.amount, order.other, false, {0, UINT8_MAX}, true, true},
          .outcome = Outcome::no_room,
          .began = entry.started.value(),
          .ended = entry.answered};
}

// A retry's new draw shows in no look-up beforehand, since the one that stands answers for it.
const Event* redraw_for(const Record& record, const Event& payment) {
  if (payment.deed.operation != Operation::pay || &payment == record.events.data()) return nullptr;
  const Event* before = &payment - 1;
  const Name draw{Operation::draw, payment.ref};
  const auto stands = [&](const Event& event) { return event.is(draw) && event.has_committed(); };
  const bool is_its_half = before->position == payment.position && before->is(draw);
  return is_its_half && std::any_of(record.events.data(), before, stands) ? before : nullptr;
}

}  // namespace

std::vector<Step> steps_of(const Record& record) {
  std::vector<Step> steps;
  std::set<const Event*> asked_for;
  for (const Entry& entry : record.entries) {
    if (entry.attempts.empty() && entry.order.is_pair) steps.push_back(refused_call(entry));
    std::vector<const Event*> own;
    for (const Attempt& attempt : entry.attempts) {
      const Event* event = record.ending(attempt);
      if (event == nullptr || event->sending->copy != entry.copy) continue;
      if (!entry.order.is_pair && event->deed.operation != entry.order.operation) continue;
      own.push_back(event);
      asked_for.insert(event);
    }
    if (own.empty()) continue;
    if (const Event* redraw = entry.order.is_pair ? redraw_for(record, *own.front()) : nullptr) {
      own.insert(own.begin(), redraw);
      asked_for.insert(redraw);
    }
    Step& step = steps.emplace_back(step_of(*own.front(), *own.back()));
    step.entry = &entry;
    step.began = entry.started.value_or(step.began);
    step.deed.is_pair = entry.order.is_pair;
    step.deed.draws = own.size() == 2;
    if (entry.order.is_pair) step.deed.other = entry.order.other;
  }
  for (const Event& event : record.events) {
    if (asked_for.contains(&event)) continue;
    steps.push_back(step_of(event, event));
    if (event.sending) steps.back().began = {};  // The wallet chose when to enter it.
  }
  std::ranges::stable_sort(steps, {},
                           [](const Step& step) { return std::pair(step.ended, step.last); });
  return steps;
}

std::string to_string(const Step& step) {
  if (step.first == nullptr) return to_string(step.entry->order) + ": over_line";
  if (step.first == step.last) return to_string(*step.first);
  return to_string(*step.first) + " with " + to_string(*step.last);
}

std::vector<const Event*> surprises(const Record& record, const Step& step) {
  using enum Operation;
  if (step.first == nullptr || !step.first->sending) return {};
  const Sending& sending = *step.first->sending;
  const Deed& deed = step.deed;
  // What only a line can refuse is sent once the wallet has read all that came before its entry.
  const bool must_be_current = deed.draws || deed.operation == accept || deed.operation == cut ||
                               deed.operation == write_off ||
                               (deed.operation == pay && deed.payment == Place{});
  std::vector<const Event*> unknown;
  for (const Event& event : record.events) {
    if (event.position < sending.read || event.position >= step.last->position) continue;
    if (event.freezes || !event.has_committed()) continue;
    if (event.sending && event.sending->copy == sending.copy) continue;
    if (!must_be_current || event.at >= step.began) unknown.push_back(&event);
  }
  return unknown;
}

}  // namespace pledger::reference
