#pragma once

#include <map>
#include <mutex>

#include "service/clerks/clerk.h"
#include "service/clerks/handover_part.h"

namespace pledger::service {

// Who is signed in on the page. On one machine a restart signs everyone out. Thread-safe.
class Sessions final : public HandoverPart {
 public:
  static constexpr std::chrono::minutes kIdleLimit{30};
  static constexpr std::chrono::hours kLifetime{12};
  static constexpr size_t kMaxPerClerk = 16;  // One more ends the clerk's oldest.

  explicit Sessions(const Loop& loop) : loop_(loop) {}

  // Returns the session's secret.
  std::string begin(const std::string& clerk);
  // The clerk whose session this is, if it is still good. It counts as use.
  std::optional<std::string> resume(std::string_view secret);
  void end(std::string_view secret);
  // `why` goes on from "your session ended because".
  void end_all_of(const std::string& clerk, std::string_view why);
  // The same for a secret that `resume` does not take.
  std::string why_ended(std::string_view secret);
  bool is_anyone_signed_in() const;

  // What the page must send beside the cookie. Another site cannot learn it.
  static std::string csrf_token(std::string_view secret);

  Rows rows(const Calendar& calendar) override;
  Result<> take_row(ByteView key, ByteView value, const Calendar& calendar) override;

 private:
  struct Session {
    std::string clerk;
    Instant began;
    Instant used;
    std::string why_ended;  // Empty unless `end_all_of` ended it.
  };

  bool is_live(const Session& session) const;

  const Loop& loop_;
  mutable std::mutex mutex_;
  std::map<TokenHash, Session> sessions_;
};

}  // namespace pledger::service
