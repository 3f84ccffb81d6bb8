#include "service/desk/approvals.h"

namespace pledger::service {
namespace {

constexpr const char* kThresholdTable = "approval_threshold.1";

const Bytes kOnlyRow = {0};

}  // namespace

Result<> Approvals::load() {
  const auto threshold = store_.get_as<notes::Amount>(kThresholdTable, kOnlyRow);
  PLEDGER_TRY(threshold);
  threshold_ = *threshold;
  return {};
}

void Approvals::set_threshold(std::optional<notes::Amount> threshold) {
  threshold_ = threshold;
  if (threshold) {
    store_.put(kThresholdTable, kOnlyRow, encode(*threshold));
  } else {
    store_.erase(kThresholdTable, kOnlyRow);
  }
}

Result<> Approvals::remove_threshold(wallet::Storage& storage) {
  PLEDGER_TRY(storage.apply({.tables = {{kThresholdTable, {{kOnlyRow, std::nullopt}}}}}));
  return storage.sync();
}

}  // namespace pledger::service
