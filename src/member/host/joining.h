// A firm's way from its link to the ledger:
//
//   invited -> opened -> proved -> confirmed -> voting -> admitted
//           the firm   the firm   the operator  a bank    the banks
#pragma once

#include "host/invitations.h"
#include "host/roster.h"

namespace pledger::host {

// Every call blocks. Those about one label must come one at a time.
class Joining {
 public:
  Joining(Premises& premises, Roster& roster, Invitations& invitations)
      : premises_(premises), roster_(roster), invitations_(invitations) {}

  // The operator's steps. A firm that is invited again keeps its link, unless that has expired.
  Result<nlohmann::json> invite(ByteView list, std::chrono::seconds validity);
  Result<> revoke(const std::string& label);
  Result<> remove(const std::string& label);  // At any stage, and with or without an invitation.
  // The firm reads its fingerprint from its page, so whoever knows it has opened the link.
  Result<> confirm(const std::string& label, std::string_view fingerprint);
  // Admits those that are confirmed, as many as one act holds.
  Result<nlohmann::json> draft_admission();

  // The firm's steps before it has a wallet.
  Result<nlohmann::json> show_invitation(const std::string& label, std::string_view link) const;
  Result<nlohmann::json> accept(const std::string& label, std::string_view link,
                                std::string_view password);

 private:
  Result<> end(const std::string& label, Invitation spent);
  Result<Invitation> open_link(const std::string& label, std::string_view link) const;
  uint64_t now_ms() const { return premises_.reading.unix_time_ms(); }

  Premises& premises_;
  Roster& roster_;
  Invitations& invitations_;
};

// The firms that an open proposal would admit.
std::set<notes::Address> on_the_agenda(const SealView& head, uint64_t now_ms);
// The stage of a firm that has a wallet, but for `voting`. `invitation` may be none.
std::string_view stage_of(const std::optional<Invitation>& invitation, bool is_admitted);

// The firm's later steps, and the reset of a password by the recovery sheet.
service::Routes joining_routes();
std::unique_ptr<service::Plugin> make_joining_plugin(Invitations& invitations,
                                                     Account::Ptr account);

}  // namespace pledger::host
