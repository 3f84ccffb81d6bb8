#pragma once

#include <map>
#include <string>

#include "service/clerks/handover_part.h"

namespace pledger::service {

// Slows the guessing of passwords. Attempts are counted for each name and source, so that one who
// guesses makes only itself wait, and wrong ones also for each address over all names. Known and
// unknown names are treated alike.
class Throttle final : public HandoverPart {
 public:
  static constexpr unsigned kFreeAttempts = 5;
  static constexpr std::chrono::seconds kLongestPause{60};
  // Further addresses share one count, so having many of them gains a guesser little.
  static constexpr size_t kMaxAddressesPerName = 8;
  // The source for those who have signed in under the name before. It always has its own count.
  static constexpr std::string_view kFamiliar = "familiar";

  explicit Throttle(const Loop& loop) : loop_(loop) {}

  // Counts an attempt before its password is checked, so that guesses in parallel gain nothing.
  // Returns how long the source must still wait, in which case nothing was counted.
  std::chrono::seconds admit(const std::string& name, const std::string& source);
  void on_success(const std::string& name, const std::string& source);
  void on_failure(const std::string& name, const std::string& source);

  // Each sign-in under a name gets a higher number, which its browser keeps.
  uint64_t number_sign_in(const std::string& name);
  // The browser with the highest number is counted apart from the other familiar ones.
  std::string source_of_browser(const std::string& name, uint64_t sign_in);

  Rows rows(const Calendar& calendar) override;
  Result<> take_row(ByteView key, ByteView value, const Calendar& calendar) override;

 private:
  struct Attempts {
    unsigned count = 0;
    Instant next;
  };
  using BySource = std::map<std::string, Attempts>;

  Attempts& attempts_of(const std::string& name, const std::string& source);
  Instant end_of_pause_for(const std::string& address) const;
  void forget_old();

  const Loop& loop_;
  std::map<std::string, BySource> attempts_;
  // By address and then by name, until that name's right password comes from there. `next` is the
  // time of the last. A group's new leader begins these afresh.
  std::map<std::string, std::map<std::string, Attempts>> failures_;
  std::map<std::string, uint64_t> last_sign_ins_;
  Instant swept_;
};

}  // namespace pledger::service
