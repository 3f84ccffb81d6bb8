#include "service/api/member_names.h"

#include "notes/ref.h"

namespace pledger::service {
namespace {

std::string folded(std::string_view name) {
  return notes::normalise_ref(name).value_or(std::string(name));
}

}  // namespace

Result<notes::MemberId> MemberNames::find(std::string_view typed) {
  if (const notes::Member* member = registry_->find(typed)) return member->id;
  if (by_folded_name_.empty()) {
    for (const notes::Member& member : registry_->members()) {
      const auto [entry, is_new] = by_folded_name_.emplace(folded(member.name), member.id);
      if (!is_new) entry->second.reset();
    }
  }
  const auto found = by_folded_name_.find(folded(typed));
  if (found == by_folded_name_.end())
    return fail("bad_counterparty",
                registry_->is_abridged() ? "no bank has this name" : "no member has this name");
  if (found->second) return *found->second;
  return fail("bad_counterparty", "two members' names differ only in case: write it exactly");
}

}  // namespace pledger::service
