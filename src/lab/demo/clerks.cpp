#include "demo/clerks.h"

#include <fmt/format.h>

#include <future>

#include "service/folder/folder.h"

namespace pledger::demo {
namespace {

using nlohmann::json;

std::string outcome_of(const Result<json>& answer) {
  if (!answer) return answer.error().code;
  return answer->value("repeat", false) ? "repeated" : answer->value("status", "");
}

std::string detail_of(const Result<json>& answer) {
  if (!answer) return answer.error().message;
  if (answer->value("status", "") == "refused")
    return answer->value("/reason/message"_json_pointer, "");
  return fmt::format("at position {}",
                     answer->value("/receipt/position"_json_pointer, uint64_t{0}));
}

}  // namespace

std::string describe(const Order& order) {
  return fmt::format("{:<13} {:<7} {:>10} {:<8}", order.party, order.operation, order.amount,
                     order.ref);
}

Result<> Clerks::sign_in(const cluster::Layout& layout) {
  for (const std::string& party : layout.addresses().wallet_names) {
    const auto wallet =
        service::ApiClient::open(layout.wallet_folder(party) / service::kAdminLoginFile);
    PLEDGER_TRY(wallet);
    wallets_.emplace(party, *wallet);
  }
  return {};
}

Result<> Clerks::enter(const std::vector<Order>& orders) {
  std::vector<std::future<Result<>>> answers;
  answers.reserve(orders.size());
  for (const Order& order : orders) {
    answers.push_back(std::async(std::launch::async, [&] { return enter_one(order); }));
  }
  for (auto& answer : answers) PLEDGER_TRY(answer.get());
  return {};
}

Result<> Clerks::enter_one(const Order& order) {
  json request{{"operation", order.operation}, {"ref", order.ref}, {"amount", order.amount}};
  if (!order.counterparty.empty()) request["counterparty"] = order.counterparty;
  const auto entered = std::chrono::steady_clock::now();
  const Result<json> answer = wallets_.at(order.party).enter(request);
  const std::chrono::duration<double> wait = std::chrono::steady_clock::now() - entered;

  const std::string outcome = outcome_of(answer);
  const std::lock_guard lock(mutex_);
  fmt::print("   {} {:5.2f} s  {}: {}\n", describe(order), wait.count(), outcome,
             detail_of(answer));
  if (outcome != order.expected) {
    return fail("wrong_answer",
                fmt::format("{} should be {}, not {}", order.ref, order.expected, outcome));
  }
  if (outcome == "committed") {
    committed_.push_back({order, answer->value("/receipt/position"_json_pointer, uint64_t{0})});
  }
  return {};
}

Result<json> Clerks::get(const std::string& party, const std::string& target) const {
  return wallets_.at(party).get(target);
}

}  // namespace pledger::demo
