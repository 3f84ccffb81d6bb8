// How an archive finds out from its storage alone where it ends, and who the validators are.
#include <fmt/format.h>

#include <ranges>

#include "archive/contents.h"

namespace pledger::archive {
namespace {

// Nothing else would show that one of these listings had lost or altered a name. So a name counts
// if two listings of three have it.
Result<std::vector<std::string>> list_surely(bucket::Bucket& bucket, const std::string& folder) {
  std::map<std::string, int> counts;
  for (int round = 0; round < 3; ++round) {
    const auto words = bucket.list(folder);
    PLEDGER_TRY(words);
    for (const std::string& word : *words) ++counts[word];
  }
  std::vector<std::string> words;
  for (const auto& [word, count] : counts) {
    if (count >= 2) words.push_back(word);
  }
  return words;
}

// Says whether the walk goes on.
using OnName = std::function<Result<bool>(const SealsName&)>;

Result<bool> walk_back_in(bucket::Bucket& bucket, const Branch& branch, ledger::SealNumber at_most,
                          const OnName& on_name) {
  const auto groups = list_surely(bucket, folder_of(branch));
  PLEDGER_TRY(groups);
  for (const std::string& word : *groups | std::views::reverse) {
    const std::optional<uint64_t> group = parse_group(word);
    if (!group || *group > group_of(at_most)) continue;
    const auto words = list_surely(bucket, folder_of(branch, *group));
    PLEDGER_TRY(words);
    std::vector<SealsName> names = parse_seals_names(branch, *group, *words);
    std::ranges::sort(names, std::greater(), &SealsName::last);
    for (const SealsName& name : names) {
      if (name.last > at_most) continue;
      if (Result<bool> goes_on = on_name(name); goes_on != true) return goes_on;
    }
  }
  return true;
}

// Goes through the objects that no later branch has replaced, from the newest down.
Result<> walk_back(bucket::Bucket& bucket, const std::vector<Branch>& branches,
                   ledger::SealNumber at_most, const OnName& on_name) {
  for (const Branch& branch : branches | std::views::reverse) {
    const Result<bool> goes_on = walk_back_in(bucket, branch, at_most, on_name);
    PLEDGER_TRY(goes_on);
    if (!*goes_on) break;
    at_most = std::min(at_most, branch.first - 1);
  }
  return {};
}

// It leaves alone those that `found` has already, which are from later seals.
void collect_updates(const SealsObject& object, ledger::Fields& found) {
  for (size_t at = 0; at < object.headers.size(); ++at) {
    const auto scan =
        ledger::read_scan(object.headers[at], object.run.seals[at][index_of(ledger::Part::scan)]);
    if (!scan) continue;
    for (const ledger::FieldChange& change : scan->changes) {
      const bool is_update =
          change.key.contract == ledger::kSystem && change.key.field == ledger::kSetUpdatesField;
      if (is_update && found.find(change.key) == nullptr) found.apply(change);
    }
  }
}

ledger::SharedSet with_updates(const ledger::ValidatorSet& set, const ledger::Fields& found) {
  ledger::Fields all;
  for (const ledger::SignedUpdate& update : set.updates_from(0)) all.apply(change_of(update));
  for (const ledger::FieldChange& change : found.entries()) all.apply(change);
  return advanced(set.as_of(0), updates_in(all, 0));
}

}  // namespace

Result<std::shared_ptr<Contents>> Contents::open(std::string name,
                                                 std::shared_ptr<bucket::Bucket> bucket,
                                                 const ledger::SharedSet& known) {
  std::shared_ptr<Contents> contents(new Contents(std::move(name), std::move(bucket), known));
  PLEDGER_TRY(has_mark(*contents->bucket_, known->ledger()));
  PLEDGER_TRY(contents->load_updates());
  PLEDGER_TRY(contents->load_branches());
  PLEDGER_TRY(contents->load_updates_from_seals());
  PLEDGER_TRY(
      contents->find_end(UINT64_MAX).map([&](End end) { contents->end_ = std::move(end); }));
  return contents;
}

// Each object has every update up to its version. A recovery may leave some of them out, so the
// sets are made apart from one another.
Result<> Contents::load_updates() {
  const auto words = list_surely(*bucket_, kUpdatesFolder);
  PLEDGER_TRY(words);
  for (const std::string& word : *words) {
    listed_version_ = std::max(listed_version_, parse_updates_name(word).value_or(0));
    const auto bytes = bucket_->get(fmt::format("{}/{}", kUpdatesFolder, word));
    if (!bytes && !is_lost_object(bytes.error())) return fail(bytes.error());
    const auto updates = bytes.and_then(ledger::decode_updates);
    if (!updates) continue;
    ledger::SharedSet set = advanced(set_->as_of(0), *updates);
    if (set->version() > set_->version()) set_ = std::move(set);
  }
  return {};
}

Result<> Contents::load_branches() {
  const auto words = list_surely(*bucket_, kSealsFolder);
  PLEDGER_TRY(words);
  branches_ = {Branch{}};
  for (const std::string& word : *words) {
    if (const auto branch = parse_branch(word); branch && *branch != Branch{})
      branches_.push_back(*branch);
  }
  std::ranges::sort(branches_);
  return {};
}

// The seals hold every update too. It reads back until it knows the newest certificate's voters,
// which takes one object unless an object of updates is lost.
Result<> Contents::load_updates_from_seals() {
  std::optional<uint64_t> needed;
  ledger::Fields found;
  return walk_back(*bucket_, branches_, UINT64_MAX, [&](const SealsName& name) -> Result<bool> {
    const auto object = get_unproved_seals(*bucket_, name);
    if (!object) return is_lost_object(object.error()) ? Result<bool>(true) : fail(object.error());
    if (!needed && object->run.certificate) needed = object->run.certificate->seal.electorate.since;
    if (!needed || *needed <= set_->version()) return !needed;
    const uint64_t bytes_before = found.bytes();
    collect_updates(*object, found);
    if (found.bytes() == bytes_before) return true;
    if (auto set = with_updates(*set_, found); set->version() > set_->version())
      set_ = std::move(set);
    return *needed > set_->version();
  });
}

Result<Contents::End> Contents::find_end(ledger::SealNumber at_most) {
  std::unique_lock lock(mutex_);
  const std::vector<Branch> branches = branches_;
  const ledger::SharedSet set = set_;
  lock.unlock();
  End end;
  PLEDGER_TRY(walk_back(*bucket_, branches, at_most, [&](const SealsName& name) -> Result<bool> {
    const auto object = get_seals(*bucket_, name, *set);
    if (!object && !is_lost_object(object.error())) return fail(object.error());
    if (object) end.certificate = object->run.certificate;
    if (object ? end.certificate.has_value() : object.error().code != kLeftOutObject)
      end.written = std::max(end.written, name.last);
    return !end.certificate;
  }));
  return end;
}

}  // namespace pledger::archive
