#include "host/backup_place.h"

#include "service/folder/seed_file.h"

namespace pledger::host {
namespace {

namespace fs = std::filesystem;

Result<> make_equal(const fs::path& file, const Bytes& own) {
  if (own.empty() || read_file(file) == own) return {};
  return write_file(file, own, Access::owner_only);
}

Result<InvitationList> invitations_in(const std::optional<Bytes>& content) {
  return content ? InvitationList::parse(*content) : InvitationList();
}

}  // namespace

// The place itself is never made, since a missing one is probably a disk that is not mounted.
Result<bool> BackupPlace::may_write() const {
  if (std::error_code missing; !fs::is_directory(top(), missing))
    return fail("storage", top().string() + " is missing");
  const auto seed = read_if_there(top() / service::kSeedFile);
  const auto sealed = read_if_there(top() / kEndingsFile);
  PLEDGER_TRY(seed);
  PLEDGER_TRY(sealed);
  // Either file shows whose the place is, so the other may be damaged.
  const std::optional<Bytes> content = *sealed ? unseal(host_seed_, **sealed) : std::nullopt;
  if (!content) {
    if (!*seed && doubts_.may_be_image)
      return fail("storage", top().string() + " has none of this host's backups; is it mounted?");
    if (seed->value_or(files_.seed) == files_.seed) return !*seed || !doubts_.may_be_rehearsal;
    return fail("storage", top().string() + " has the backups of another host");
  }
  const auto there = decode<Endings>(*content);
  PLEDGER_TRY(there);
  if (there->rebuilt_ms == endings_->rebuilt_ms) return true;
  if (there->rebuilt_ms < endings_->rebuilt_ms) return !doubts_.may_be_rehearsal;
  return fail("storage",
              "a host that was rebuilt from this one has taken its backup folder over. Stop this "
              "one or, if the other was a trial, stop that and remove " +
                  (top() / kEndingsFile).string());
}

Result<BackupPlace::Found> BackupPlace::update_own_files() const {
  const Result<bool> writes = may_write();
  PLEDGER_TRY(writes);
  if (!*writes) {
    return lacks_own_changes().map(
        [](bool lacks) { return Found{.is_left_alone = true, .is_behind = lacks}; });
  }
  std::error_code costs_only_work;
  Found found{!fs::exists(top() / service::kSeedFile, costs_only_work),
              fs::exists(top() / kMailFile, costs_only_work)};
  // Before the seed, so that a rebuild from a half-filled place names each member that it lacks.
  if (found.was_empty) {
    const auto labels = data_.labels();
    PLEDGER_TRY(labels);
    for (const std::string& label : *labels)
      PLEDGER_TRY(make_folders(top() / kMembersFolder / label));
  }
  News& news = found.news;
  PLEDGER_TRY(unknown_removals().map([&](auto all) { news.removals = std::move(all); }));
  if (!news.removals.empty()) return found;  // All else is judged by them.
  // A place with no endings is from before ended links were recorded, or was a trial's.
  if (fs::exists(top() / kEndingsFile, costs_only_work) || costs_only_work) {
    PLEDGER_TRY(unknown_invitations().map([&](auto all) { news.invitations = std::move(all); }));
    // A wallet that had lost its invitation, and lacked its removal, would pass for confirmed.
    PLEDGER_TRY(make_equal(top() / kEndingsFile, *files_.endings));
  } else {
    // So nothing says whether a wallet that only it has has joined since, or has been removed.
    const auto absent = labels_only_there();
    PLEDGER_TRY(absent);
    for (const std::string& label : *absent)
      PLEDGER_TRY(MemberFolder(config_, host_seed_, label, data_).set_backups_in_doubt(true));
  }
  if (!news.invitations) PLEDGER_TRY(make_equal(top() / kInvitationsFile, *files_.invitations));
  PLEDGER_TRY(make_equal(top() / kEndingsFile, *files_.endings));
  PLEDGER_TRY(make_equal(top() / service::kSeedFile, files_.seed));
  PLEDGER_TRY(sort_out_absent_members(found));
  return found;
}

Result<std::optional<Bytes>> BackupPlace::read_if_other(const char* name, const Bytes& own) const {
  return read_if_there(top() / name).map([&](const std::optional<Bytes>& sealed) {
    return sealed && *sealed != own ? unseal(host_seed_, *sealed) : std::nullopt;
  });
}

Result<bool> BackupPlace::lacks_own_changes() const {
  const auto content_of = [this](const char* name) {
    return read_if_there(top() / name).map([this](const std::optional<Bytes>& sealed) {
      return sealed ? unseal(host_seed_, *sealed) : std::nullopt;
    });
  };
  const auto endings = content_of(kEndingsFile).and_then([](const std::optional<Bytes>& content) {
    return content ? decode<Endings>(*content) : Endings();
  });
  const auto there = content_of(kInvitationsFile).and_then(invitations_in);
  const auto own = invitations_in(unseal(host_seed_, *files_.invitations));
  PLEDGER_TRY(endings);
  PLEDGER_TRY(there);
  PLEDGER_TRY(own);
  InvitationList merged = *there;
  merged.merge(*own);
  return merged != *there || std::ranges::any_of(endings_->removed, [&](const auto& wallet) {
           return std::ranges::count(endings->removed, wallet) == 0;
         });
}

Result<std::vector<Endings::Wallet>> BackupPlace::unknown_removals() const {
  const auto content = read_if_other(kEndingsFile, *files_.endings);
  PLEDGER_TRY(content);
  Result<Endings> there = *content ? decode<Endings>(**content) : Endings();
  PLEDGER_TRY(there);
  std::erase_if(there->removed, [this](const Endings::Wallet& wallet) {
    return std::ranges::count(endings_->removed, wallet) > 0;
  });
  return std::move(there->removed);
}

Result<std::optional<InvitationList>> BackupPlace::unknown_invitations() const {
  const auto content = read_if_other(kInvitationsFile, *files_.invitations);
  PLEDGER_TRY(content);
  if (!*content) return std::nullopt;
  const auto own = invitations_in(unseal(host_seed_, *files_.invitations));
  auto there = InvitationList::parse(**content);
  PLEDGER_TRY(own);
  PLEDGER_TRY(there);
  // An image may have let a link be used again, and that wallet has proved nothing.
  for (auto& [label, theirs] : there->by_label) {
    const auto known = own->by_label.find(label);
    if (!theirs.has_proved_sheet || (known != own->by_label.end() && known->second == theirs))
      continue;
    const Result<bool> has_rival = has_rival_of(label);
    PLEDGER_TRY(has_rival);
    if (*has_rival) theirs.has_proved_sheet = theirs.is_confirmed = false;
  }
  InvitationList merged = *own;
  merged.merge(*there);
  return merged == *own ? std::nullopt : std::optional(std::move(*there));
}

Result<bool> BackupPlace::has_rival_of(const std::string& label) const {
  const MemberFolder folder(config_, host_seed_, label, data_);
  const auto own = folder.seed_if_whole();
  PLEDGER_TRY(own);
  if (!*own) return false;
  PLEDGER_TRY(make_equal(top() / service::kSeedFile, files_.seed));  // Or no backup is listed.
  return folder.wallet_in_backups(*endings_).map(
      [&](const std::optional<Bytes>& sealed) { return sealed != (*own)->sealed; });
}

Result<std::vector<std::string>> BackupPlace::labels_only_there() const {
  auto there = labels_in(top());
  const auto own = data_.labels();
  PLEDGER_TRY(there);
  PLEDGER_TRY(own);
  std::erase_if(*there, [&](const auto& label) { return std::ranges::binary_search(*own, label); });
  return there;
}

Result<> BackupPlace::sort_out_absent_members(Found& found) const {
  const auto absent = labels_only_there();
  PLEDGER_TRY(absent);
  for (const std::string& label : *absent) {
    const MemberFolder folder(config_, host_seed_, label, data_);
    // One that cannot be read must not stop the others' backups.
    const auto wallet = folder.wallet_in_backups(*endings_);
    if (wallet && *wallet && folder.are_backups_in_doubt()) {
      found.in_doubt.emplace(label, **wallet);
    } else if (!wallet || *wallet) {
      found.news.members.push_back(label);
    } else if (endings_->has_label(label) && !folder.exists()) {
      PLEDGER_TRY(folder.set_backups_aside());
    }
  }
  return {};
}

Result<BackupPlace::Sighting> BackupPlace::look_for(const Account& account,
                                                    const Sighting& known) const {
  const Result<bool> writes = may_write();
  PLEDGER_TRY(writes);
  const MemberFolder& folder = account.folder;
  if (*writes && endings_->has_label(account.label))
    PLEDGER_TRY(folder.set_aside_backups_of(*endings_, account.sealed_seed));
  const auto all = folder.list_backups();
  PLEDGER_TRY(all);
  if (all->empty() && *writes) PLEDGER_TRY(make_folders(folder.backups()));
  if (all->empty()) return std::nullopt;
  // It may be the only copy of that seed, as when this host is an old image.
  const auto last = MemberSeed::read(all->front(), host_seed_);
  PLEDGER_TRY(last);
  if (*last && (*last)->seed.reveal() != account.seed.reveal()) {
    return fail("storage",
                all->front().string() + " has another seed than this member; move it away");
  }
  const bool is_own = *last && (*last)->sealed == account.sealed_seed;
  if (!is_own) return std::nullopt;
  if (*writes && folder.are_backups_in_doubt()) PLEDGER_TRY(folder.set_backups_in_doubt(false));
  return service::BackupFolder(folder.backups(), account.sealed_seed)
      .last_if_whole(account.seed, known);
}

}  // namespace pledger::host
