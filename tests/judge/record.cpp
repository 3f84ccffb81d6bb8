#include "judge/record.h"

#include <fmt/format.h>

#include <ranges>

namespace pledger::reference {

const Event* Record::ending(const Attempt& attempt) const {
  size_t left = attempt.skipped;
  for (const Event& event : events) {
    if (event.position > attempt.after && event.is(attempt.name) && left-- == 0) return &event;
  }
  return nullptr;
}

const Event* Record::last(const Name& name) const {
  for (const Event& event : std::views::reverse(events)) {
    if (event.is(name)) return &event;
  }
  return nullptr;
}

const Event* Record::standing(const Name& name) const {
  for (const Event& event : std::views::reverse(events)) {
    if (name.first == Operation::draw && event.is(name) && event.has_committed()) return &event;
  }
  return last(name);
}

const Event* Record::repayment_of(const Order& row) const {
  if (row.operation != Operation::repay) return nullptr;
  const auto found = std::ranges::find_if(events, [&](const Event& event) {
    return event.is({row.operation, row.ref}) && event.has_committed() &&
           event.deed.amount == row.amount;
  });
  return found != events.end() ? &*found : nullptr;
}

bool Record::is_open(const Entry& entry) const {
  return std::ranges::any_of(entry.attempts, [&](const Attempt& half) { return !ending(half); });
}

std::string to_string(const Event& event) {
  if (event.freezes)
    return fmt::format("#{} {}", event.position, *event.freezes ? "freeze" : "thaw");
  const Deed& deed = event.deed;
  std::string text =
      fmt::format("#{} {}{}: {}", event.position, deed.is_received ? "received " : "",
                  to_string(Order{deed.operation, event.ref, deed.amount, deed.other}),
                  to_string(event.outcome));
  const bool is_for_line = deed.operation == Operation::release ||
                           (deed.operation == Operation::pay && deed.payment != Place{});
  if (is_for_line && event.has_committed()) {
    text += ", and the line took " + to_string(event.before.taken(deed));
  }
  return text;
}

std::string_view status_of(Outcome outcome) {
  if (outcome == Outcome::committed) return "committed";
  return outcome >= Outcome::rejected ? "rejected" : "refused";
}

}  // namespace pledger::reference
