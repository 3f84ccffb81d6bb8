// What a bank is shown of a proposal.
#pragma once

#include "consortium/api/public_view.h"

namespace pledger::service {

nlohmann::json newcomers_json(const consortium::NewKey& change);
nlohmann::json summary_of(const consortium::Proposal& proposal);

// Copies what it needs of the wallet, so any thread may use it.
class Reviewer {
 public:
  explicit Reviewer(const Context& context);
  // What the description leaves out, and a bank should see before it signs.
  Result<nlohmann::json> review(const consortium::PublicView& view,
                                const consortium::Proposal& proposal) const;

 private:
  notes::ViewingKey key_;
  ledger::Charter charter_;
  std::vector<consortium::PeriodEnd> period_ends_;
};

}  // namespace pledger::service
