#include "host/invitations.h"

namespace pledger::host {
namespace {

struct SavedInvitation {
  std::string label;  // Empty for a link that has ended.
  Invitation invitation;
};

}  // namespace

Result<InvitationList> InvitationList::parse(ByteView content) {
  const auto saved = decode<std::vector<SavedInvitation>>(content);
  PLEDGER_TRY(saved);
  InvitationList list;
  for (const auto& [label, invitation] : *saved) {
    if (label.empty()) {
      list.ended_links.insert(invitation.link_secret);
    } else {
      list.by_label[label] = invitation;
    }
  }
  return list;
}

Bytes InvitationList::to_bytes() const {
  std::vector<SavedInvitation> saved;
  saved.reserve(by_label.size() + ended_links.size());
  for (const auto& [label, invitation] : by_label) saved.push_back({label, invitation});
  for (const std::string& link : ended_links) saved.push_back({"", {"", link}});
  return encode(saved);
}

void InvitationList::merge(const InvitationList& other) {
  ended_links.insert(other.ended_links.begin(), other.ended_links.end());
  std::erase_if(by_label,
                [&](const auto& entry) { return ended_links.contains(entry.second.link_secret); });
  for (const auto& [label, theirs] : other.by_label) {
    if (ended_links.contains(theirs.link_secret)) continue;
    Invitation& own = by_label.try_emplace(label, theirs).first->second;
    if (own.link_secret != theirs.link_secret) continue;
    own.has_proved_sheet |= theirs.has_proved_sheet;
    own.is_confirmed |= theirs.is_confirmed;
  }
}

Result<> Invitations::load() {
  const auto content = file_.load();
  PLEDGER_TRY(content);
  if (!*content) return {};
  return InvitationList::parse(**content).map(
      [this](InvitationList saved) { list_.set(std::move(saved)); });
}

std::shared_ptr<const Invitations::ByLabel> Invitations::all() const {
  const auto whole = list();
  return {whole, &whole->by_label};
}

std::optional<Invitation> Invitations::find(const std::string& label) const {
  const auto invitations = all();
  const auto found = invitations->find(label);
  return found == invitations->end() ? std::nullopt : std::optional(found->second);
}

Result<> Invitations::change(const std::function<Result<>(ByLabel&)>& change) {
  const std::scoped_lock lock(changing_);
  const auto before = list();
  InvitationList changed = *before;
  PLEDGER_TRY(change(changed.by_label));
  for (const auto& [label, earlier] : before->by_label) {
    const auto now = changed.by_label.find(label);
    if (now == changed.by_label.end() || now->second.link_secret != earlier.link_secret)
      changed.ended_links.insert(earlier.link_secret);
  }
  return save(std::move(changed));
}

Result<> Invitations::merge(const InvitationList& other) {
  const std::scoped_lock lock(changing_);
  InvitationList changed = *list();
  changed.merge(other);
  return save(std::move(changed));
}

Result<> Invitations::save(InvitationList changed) {
  PLEDGER_TRY(file_.write(changed.to_bytes()));
  list_.set(std::move(changed));
  return {};
}

}  // namespace pledger::host
