// While requests need a second clerk's approval, so does whatever would get round it: an
// administrator who could hand out access alone could be both clerks.
#pragma once

#include <deque>
#include <functional>

#include "service/clerks/handover_part.h"
#include "service/clerks/warrant.h"

namespace pledger::service {

// An administrator's call is refused and noted, an approver consents, and the same call then
// succeeds once. If the approver declines, the next such call is told so. A question lasts only
// while its administrator's warrant holds, and is open again once its approver's does not.
class Consents final : public HandoverPart {
 public:
  static constexpr size_t kMaxAsked = 1000;
  static constexpr std::chrono::hours kLifetime{24};  // Of a question, and again of its consent.

  struct Asked {
    std::string administrator;
    std::string change;  // In words. A consent holds for these words and no others.
    Instant at;
    std::optional<Warrant> asker{};  // An earlier release saved none.
    std::optional<Warrant> consent{};
    std::string declined_by{};

    bool is_open() const { return !consent && declined_by.empty(); }
  };

  // An identity provider may have approvers who are not among the staff until they sign in.
  Consents(
      const Loop& loop, const Staff& staff,
      std::function<bool()> has_outside_approvers = [] { return false; })
      : loop_(loop), staff_(staff), has_outside_approvers_(std::move(has_outside_approvers)) {}

  // Uses up a consent, or fails with `needs_consent`. It passes if no other clerk could consent.
  Result<> require(const std::string& administrator, const std::string& change);
  // The same, if this change to a clerk calls for it. A new clerk has no roles `before`, and a
  // removed one none `after`.
  Result<> require(const std::string& administrator, const Clerk& before, const Clerk& after);

  Result<> give(const std::string& approver, const std::string& administrator,
                const std::string& change);
  // It also takes back a consent that has not been used.
  Result<> decline(const std::string& approver, const std::string& administrator,
                   const std::string& change);
  const std::deque<Asked>& asked();
  // Call it after each change of a clerk, so that giving a role back revives no consent.
  void forget_lapsed();
  void forget_all() {
    asked_.clear();
    note_change();
  }

  Rows rows(const Calendar& calendar) override;
  Result<> take_row(ByteView key, ByteView value, const Calendar& calendar) override;

 private:
  std::optional<Warrant> warrant_of(const std::string& name, Role role) const;
  std::deque<Asked>::iterator find(const std::string& administrator, const std::string& change);
  bool has_approver_besides(const std::string& one, const std::string& other) const;

  const Loop& loop_;
  const Staff& staff_;
  std::function<bool()> has_outside_approvers_;
  std::deque<Asked> asked_;
};

}  // namespace pledger::service
