#include "host/invitations.h"

namespace pledger::host {
namespace {

struct SavedInvitation {
  std::string label;
  Invitation invitation;
};

}  // namespace

Result<> Invitations::load() {
  const auto content = file_.load();
  PLEDGER_TRY(content);
  if (!*content) return {};
  const auto saved = decode<std::vector<SavedInvitation>>(**content);
  PLEDGER_TRY(saved);
  ByLabel all;
  for (const auto& [label, invitation] : *saved) all[label] = invitation;
  all_.set(std::move(all));
  return {};
}

std::optional<Invitation> Invitations::find(const std::string& label) const {
  const auto invitations = all();
  const auto found = invitations->find(label);
  return found == invitations->end() ? std::nullopt : std::optional(found->second);
}

Result<> Invitations::change(const std::function<Result<>(ByLabel&)>& change) {
  const std::scoped_lock lock(changing_);
  ByLabel changed = *all();
  PLEDGER_TRY(change(changed));
  std::vector<SavedInvitation> saved;
  for (const auto& [label, invitation] : changed) saved.push_back({label, invitation});
  PLEDGER_TRY(file_.write(encode(saved)));
  all_.set(std::move(changed));
  return {};
}

}  // namespace pledger::host
