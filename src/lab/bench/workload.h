// The workload file of docs/developers/bench.md.
#pragma once

#include <algorithm>
#include <filesystem>
#include <map>
#include <unordered_map>

#include "consortium/test_genesis.h"

namespace pledger::bench {

using notes::Amount;
using notes::MemberId;
using pool::Operation;

struct Request {
  double at_s = 0;
  Operation operation{};
  MemberId party = 0;
  std::string clerk;
  std::string ref;
  Amount amount;
  std::optional<MemberId> to;
  bool operator==(const Request&) const = default;

  // All of a party's rows make one file.
  bool is_row() const { return ref.starts_with("FILE") || ref.starts_with("GRANTS"); }
};

struct Workload {
  consortium::TestConsortium opening;
  std::vector<Request> requests;            // In time order.
  std::map<MemberId, std::string> regions;  // Of those members whose lines name one.

  const std::string& name_of(MemberId party) const { return opening.members[party].name; }
  double first_at_s() const { return requests.empty() ? 0 : requests.front().at_s; }
  double last_at_s() const { return requests.empty() ? 0 : requests.back().at_s; }
  double busy_s() const { return std::max(1.0, last_at_s() - first_at_s()); }
  bool has_payments() const {
    return std::ranges::count(requests, Operation::pay, &Request::operation) > 0;
  }
  bool is_bank(MemberId party) const { return opening.members[party].role == notes::Role::bank; }
};

// Finds members by name.
class Directory {
 public:
  Directory() = default;
  explicit Directory(const Workload& workload);
  Result<> add(const std::string& name);
  Result<MemberId> find(const std::string& name) const;

 private:
  std::unordered_map<std::string, MemberId> ids_;
};

Result<Workload> read_workload(const std::filesystem::path& file);
Result<> write_workload(const std::filesystem::path& file, const Workload& workload);

// By member id.
std::vector<pool::Balances> opening_balances(const Workload& workload);

}  // namespace pledger::bench
