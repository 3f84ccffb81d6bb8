#include "wallet/requests/catalogue.h"

#include <algorithm>

#include "base/check.h"

namespace pledger::wallet {

Catalogue::Catalogue(std::vector<const Vocabulary*> vocabularies)
    : vocabularies_(std::move(vocabularies)), entries_(size_t(last_value(Operation{})) + 1) {
  for (size_t contract = 0; contract < vocabularies_.size(); ++contract) {
    for (const auto& [code, name, shared, clerk_acts_on_it, follows, name_of_pair, commits_last,
                      has_lookalikes] : vocabularies_[contract]->operations) {
      PLEDGER_CHECK(!knows(code) && !find(name));
      entries_[size_t(code)] = {contract, name,         shared.value_or(code), clerk_acts_on_it,
                                follows,  name_of_pair, commits_last,          has_lookalikes};
    }
    for (const Vocabulary::Reason& reason : vocabularies_[contract]->refusals) {
      using enum Outcome;
      PLEDGER_CHECK(reason.code != committed && reason.code != rejected &&
                    reason.code != withdrawn);
    }
  }
}

std::optional<Operation> Catalogue::find_second_of(std::string_view name_of_pair) const {
  for (const std::optional<Entry>& entry : entries_) {
    if (entry && entry->follows && entry->name_of_pair == name_of_pair) return find(entry->name);
  }
  return std::nullopt;
}

std::optional<Operation> Catalogue::find(std::string_view name) const {
  const auto found = std::ranges::find_if(
      entries_, [&](const std::optional<Entry>& entry) { return entry && entry->name == name; });
  if (found == entries_.end()) return std::nullopt;
  return static_cast<Operation>(found - entries_.begin());
}

const Vocabulary& Catalogue::contract_of(Operation operation) const {
  return *vocabularies_[index_of_contract(operation)];
}

bool Catalogue::begins_a_pair(Operation operation) const {
  return knows(operation) && std::ranges::count(contract_of(operation).operations, operation,
                                                &Vocabulary::OperationName::follows) > 0;
}

bool Catalogue::shares_refs(Operation operation) const {
  const auto has_same_refs = [refs = refs_of(operation)](const std::optional<Entry>& entry) {
    return entry && entry->refs == refs;
  };
  return std::ranges::count_if(entries_, has_same_refs) > 1;
}

Operation Catalogue::refs_of(Operation operation) const {
  return knows(operation) ? entry_of(operation).refs : operation;
}

bool Catalogue::may_be_one(const Request& one, const Request& other) const {
  if (one.operation != other.operation) return false;
  if (knows(one.operation)) {
    if (!entry_of(one.operation).has_lookalikes) return false;
    const auto own_test = contract_of(one.operation).may_be_one;
    if (own_test != nullptr && own_test(one, other)) return true;
  }
  const std::array sums{one.amount, whole_sum_of(one)};
  return one.to == other.to && (std::ranges::count(sums, other.amount) > 0 ||
                                std::ranges::count(sums, whole_sum_of(other)) > 0);
}

std::vector<Bytes> Catalogue::groups_of(const Request& request) const {
  if (knows(request.operation)) {
    if (!entry_of(request.operation).has_lookalikes) return {};
    if (contract_of(request.operation).may_be_one != nullptr) return {Bytes()};
  }
  std::vector<Bytes> groups{encode(request.amount, request.to)};
  if (const Amount sum = whole_sum_of(request); sum != request.amount)
    groups.push_back(encode(sum, request.to));
  std::ranges::sort(groups);
  return groups;
}

const Vocabulary::Reason* Catalogue::refusal(Operation operation, Outcome outcome) const {
  const auto& refusals = contract_of(operation).refusals;
  const auto found = std::ranges::find_if(refusals, [&](const Vocabulary::Reason& reason) {
    return reason.code == outcome && reason.only_for.value_or(operation) == operation;
  });
  return found != refusals.end() ? &*found : nullptr;
}

const Catalogue::Entry& Catalogue::entry_of(Operation operation) const {
  PLEDGER_CHECK(knows(operation));
  return *entries_[size_t(operation)];
}

}  // namespace pledger::wallet
