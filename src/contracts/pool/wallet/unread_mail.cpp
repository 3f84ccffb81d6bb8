#include "contracts/pool/wallet/unread_mail.h"

namespace pledger::pool {

// A pair always needs a confirmed position, and one that is asked for after a long wait would be
// behind all the mail of that wait. A short wait must make no call, which a relay could match with
// the row that has just come.
void UnreadMail::on_entered(const wallet::RequestRecord& record) {
  constexpr size_t kRowsOfALongWait = 8;
  if (!record.second || record.state().is_held || !is_unread() ||
      host_.follower().progress().waiting_rows < kRowsOfALongWait) {
    return;
  }
  host_.confirm(lifetime_.guard([this, arrival = judge_.docket().arrivals()] {
    judge_.on_known_through(arrival);
    host_.wake();
  }));
}

bool UnreadMail::holds_up(wallet::Rank rank) const {
  return is_unread() && host_.follower().head()->header.end < open_.at(rank)->mail_end;
}

}  // namespace pledger::pool
