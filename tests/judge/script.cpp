#include "judge/script.h"

#include <fmt/format.h>

namespace pledger::reference {

size_t Script::copies() const {
  return std::ranges::any_of(acts, [](const Act& act) { return act.copy > 0; }) ? 2 : 1;
}

const std::vector<consortium::TestConsortium>& openings() {
  const auto with = [](int64_t unit_cents, int64_t drawn, uint16_t pieces) {
    using enum notes::Role;
    const auto units = [=](int64_t count) { return Amount{count * unit_cents}; };
    return consortium::TestConsortium{.members = {{"alder", bank, units(32)},
                                                  {"birch", bank, units(90)},
                                                  {"cedar", bank, units(90)},
                                                  {"mill", exporter},
                                                  {"press", exporter}},
                                      .limits = {{"mill", "alder", units(10), units(drawn)},
                                                 {"mill", "birch", units(6)},
                                                 {"mill", "cedar", units(3)},
                                                 {"press", "alder", units(8)},
                                                 {"press", "cedar", units(20)},
                                                 {"birch", "alder", units(6)},
                                                 {"alder", "birch", units(7)}},
                                      .pieces = pieces};
  };
  static const std::vector kOpenings{with(1'000, 0, 1), with(1'000, 4, 3), with(1'000, 9, 2),
                                     with(2'000, 7, 8), with(5'000, 4, 3)};
  return kOpenings;
}

std::string to_string(const Order& order) {
  std::string text = fmt::format("{} {}", order.verb(), order.ref);
  if (order.amount != Amount{}) text += " " + to_string(order.amount);
  if (has_counterparty(order.operation)) text += fmt::format(" ({})", kMemberNames.at(order.other));
  return text;
}

std::string to_string(const Act& act) {
  constexpr std::array kWords{"enters",
                              "tries again",
                              "uploads",
                              "retries",
                              "approves",
                              "rejects",
                              "the counterparty sends",
                              "the pool is frozen",
                              "the pool thaws",
                              "the power is cut",
                              "transactions are held up",
                              "the feed is held up",
                              "all roots go stale",
                              "an image of the disk is taken",
                              "the image is put back, with the power cut"};
  std::string text = act.copy > 0 ? "at the second copy, " : "";
  if (!act.clerk.empty()) text += act.clerk + " ";
  text += kWords.at(static_cast<size_t>(act.verb));
  if (!act.file.empty()) text += " " + act.file;
  if (act.span > Duration{}) text += fmt::format(" for {:.2f} s", act.span.count() / 1e6);
  for (const Order& order : act.orders) {
    text += (act.orders.size() > 1 ? "\n             " : " ") + to_string(order);
  }
  return text;
}

}  // namespace pledger::reference
