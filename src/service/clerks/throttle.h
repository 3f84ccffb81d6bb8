#pragma once

#include <map>
#include <string>

#include "service/clerks/handover_part.h"

namespace pledger::service {

// Slows the guessing of passwords. Attempts are counted for each name and source, so that one who
// guesses makes only itself wait. Known and unknown names are treated alike.
class Throttle final : public HandoverPart {
 public:
  static constexpr unsigned kFreeAttempts = 5;
  static constexpr std::chrono::seconds kLongestPause{60};
  // Further addresses share one count, so having many of them gains a guesser little.
  static constexpr size_t kMaxAddressesPerName = 8;
  // The source for one who has signed in under the name before. It always has its own count.
  static constexpr std::string_view kFamiliar = "familiar";

  explicit Throttle(const Loop& loop) : loop_(loop) {}

  // Counts an attempt before its password is checked, so that guesses in parallel gain nothing.
  // Returns how long the source must still wait, in which case nothing was counted.
  std::chrono::seconds admit(const std::string& name, const std::string& source);
  void on_success(const std::string& name, const std::string& source);

  Rows rows(const Calendar& calendar) override;
  Result<> take_row(ByteView key, ByteView value, const Calendar& calendar) override;

 private:
  struct Attempts {
    unsigned count = 0;
    Instant next;
  };
  using BySource = std::map<std::string, Attempts>;

  Attempts& attempts_of(const std::string& name, const std::string& source);
  void forget_old();

  const Loop& loop_;
  std::map<std::string, BySource> attempts_;
  Instant swept_;
};

}  // namespace pledger::service
