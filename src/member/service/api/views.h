// How the API shows things. Amounts are strings, so that no parser rounds them.
#pragma once

#include <nlohmann/json.hpp>

#include "service/api/plugin.h"
#include "service/approvals/status.h"
#include "wallet/wallet.h"

namespace pledger::service {

// RFC 3339, in UTC.
std::string time_text(uint64_t unix_ms);
nlohmann::json member_json(const notes::Member& member);

// Names members as the wallet knew them when it was made.
class Views {
 public:
  Views(wallet::Wallet& wallet, const Plugins& plugins)
      : wallet_(wallet),
        plugins_(plugins),
        catalogue_(wallet.catalogue()),
        head_(wallet.follower().head()) {}

  // These two show only what never changes, so any thread may call them.
  nlohmann::json request(const wallet::Request& request) const;
  nlohmann::json recorded(const wallet::HistoryEntry& entry) const;
  // These two add what has happened since, which only the wallet's loop may look up.
  nlohmann::json state(const RequestState& state) const;
  nlohmann::json entry(const wallet::HistoryEntry& entry) const;

 private:
  nlohmann::json name_of(std::optional<notes::MemberId> id) const;
  void add_details(nlohmann::json& view, wallet::Operation operation, ByteView details) const;
  void add_outcome(nlohmann::json& view, wallet::Operation operation,
                   std::optional<wallet::Outcome> outcome, ledger::Position position,
                   const std::string& declined_by) const;

  const wallet::Wallet& wallet_;
  const Plugins& plugins_;
  const wallet::Catalogue& catalogue_;
  wallet::SharedSeal head_;
};

}  // namespace pledger::service
