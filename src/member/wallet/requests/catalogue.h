// The names of the operations and refusals of a wallet's contracts.
#pragma once

#include "wallet/requests/request.h"

namespace pledger::wallet {

// What one contract calls things. The codes are stored, so they never change.
struct Vocabulary {
  struct OperationName {
    Operation code{};  // The code and the name are both unique among all contracts.
    std::string_view name;
    // Set if the two are opposite answers to one question, and so have one request key. A `ref`
    // then names one request of either.
    std::optional<Operation> shares_refs_with = std::nullopt;
    // The clerk whose request commits then acts outside the ledger, as by wiring money. So a wallet
    // names a clerk only if it knows that the transaction was its own.
    bool clerk_acts_on_it = false;
    // It waits for an open request of that operation with its reference and amount, unless both are
    // in turn in one file or for one clerk. The two can also be entered as a pair, which has this
    // name.
    std::optional<Operation> follows = std::nullopt;
    std::string_view name_of_pair{};
    // A round that has committed stays in effect, though a later round may follow it.
    bool commits_last = false;
    // False if its reference is an id from the ledger, so that it cannot take effect twice.
    bool has_lookalikes = true;
  };
  struct Reason {
    Outcome code{};  // Unique within the contract.
    std::string_view name;
    std::string_view message;  // A sentence for the clerk.
    // For a sentence that suits one operation. It is listed before the general one.
    std::optional<Operation> only_for = std::nullopt;
  };

  std::string_view name;  // The contract's, as the API shows it.
  ledger::ContractId id;
  std::vector<OperationName> operations;
  std::vector<Reason> refusals;
  // Its older relations, oldest first. A ledger that deployed one goes on with it.
  std::vector<ledger::ContractId> earlier_ids = {};
  // A contract that completes a request in its turn must know it again in its completed form.
  bool (*same_content)(const Request& asked, const Request& held) = wallet::same_content;
  // Whether two of one operation may be one piece of business, though their amounts or
  // counterparties differ. Leave it out if they never are, which makes the search quicker.
  bool (*may_be_one)(const Request& one, const Request& other) = nullptr;
  // The amount with all that the details add to it. A clerk may state either.
  Amount (*whole_sum)(const Request& request) = [](const Request& one) { return one.amount; };
};

// Immutable, so any thread may use it. The vocabularies must outlive it.
class Catalogue {
 public:
  explicit Catalogue(std::vector<const Vocabulary*> vocabularies);

  bool knows(Operation operation) const { return entries_.at(size_t(operation)).has_value(); }
  std::optional<Operation> find(std::string_view name) const;
  std::optional<Operation> find_second_of(std::string_view name_of_pair) const;

  // These take an operation that it knows.
  size_t index_of_contract(Operation operation) const { return entry_of(operation).contract; }
  const Vocabulary& contract_of(Operation operation) const;
  std::string_view name_of(Operation operation) const { return entry_of(operation).name; }
  // The operation whose references this one uses. Most use their own, as do those not known.
  Operation refs_of(Operation operation) const;
  // Whether another operation has the same references.
  bool shares_refs(Operation operation) const;
  bool clerk_acts_on(Operation operation) const {
    return knows(operation) && entry_of(operation).clerk_acts_on_it;
  }
  std::optional<Operation> followed_by(Operation operation) const {
    return entry_of(operation).follows;
  }
  bool begins_a_pair(Operation operation) const;
  bool commits_last(Operation operation) const {
    return knows(operation) && entry_of(operation).commits_last;
  }
  std::string_view name_of_pair(Operation second) const { return entry_of(second).name_of_pair; }
  // Whether `asked` repeats `held`. The ledger may have that in a completed form.
  bool same_content(const Request& asked, const Request& held) const {
    return knows(asked.operation) ? contract_of(asked.operation).same_content(asked, held)
                                  : wallet::same_content(asked, held);
  }
  // The same, of one round under one reference.
  bool same_request(const Request& asked, const Request& held) const {
    return asked.ref == held.ref && asked.round == held.round && same_content(asked, held);
  }
  // Whether two are lookalikes if their references are alike: they have one operation and one
  // counterparty, and an amount or a whole sum in common. Other details do not count.
  bool may_be_one(const Request& one, const Request& other) const;
  // For an index: two of one operation that may be one share a group. They are in order.
  std::vector<Bytes> groups_of(const Request& request) const;
  Amount whole_sum_of(const Request& request) const {
    return knows(request.operation) ? contract_of(request.operation).whole_sum(request)
                                    : request.amount;
  }
  // Null for `committed`, `rejected` and `withdrawn`.
  const Vocabulary::Reason* refusal(Operation operation, Outcome outcome) const;

 private:
  struct Entry {
    size_t contract = 0;
    std::string_view name;
    Operation refs{};
    bool clerk_acts_on_it = false;
    std::optional<Operation> follows;
    std::string_view name_of_pair;
    bool commits_last = false;
    bool has_lookalikes = true;
  };

  const Entry& entry_of(Operation operation) const;

  std::vector<const Vocabulary*> vocabularies_;
  std::vector<std::optional<Entry>> entries_;  // By operation.
};

}  // namespace pledger::wallet
