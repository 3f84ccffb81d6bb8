#include "contracts/pool/api/imports/import_profiles.h"

#include <algorithm>

#include "contracts/pool/api/upgrade/imports_upgrade.h"
#include "sheets/units.h"

namespace pledger::service {
namespace {

constexpr const char* kProfilesTable = "import_profiles.1";  // By position, the newest first.
constexpr const char* kFiguresTable = "import_policy.1";

constexpr size_t kMaxProfiles = 50;
// One large value would slow down every read and write near it.
constexpr size_t kMaxProfileBytes = 32 << 10;

// As sheets::Profile, with lists for its maps.
struct SavedProfile {
  template <class Key>
  struct Item {
    Key key{};
    std::string value;
  };

  std::vector<std::string> headings;
  std::string operation;
  bool keeps_operation = false;
  bool is_inherited = false;
  std::vector<Item<std::string>> mapping;
  std::vector<Item<uint64_t>> answers;
};

SavedProfile to_saved(const sheets::Profile& profile) {
  SavedProfile saved{profile.headings, profile.operation, profile.keeps_operation,
                     profile.is_inherited};
  for (const auto& [option, value] : profile.mapping) saved.mapping.push_back({option, value});
  for (const auto& [topic, choice] : profile.answers) {
    saved.answers.push_back({uint64_t(topic), choice});
  }
  return saved;
}

sheets::Profile profile_in(const SavedProfile& saved) {
  sheets::Profile profile{saved.headings, saved.operation, saved.keeps_operation,
                          saved.is_inherited};
  for (const auto& [option, value] : saved.mapping) profile.mapping[option] = value;
  for (const auto& [topic, choice] : saved.answers) profile.answers[sheets::Topic{topic}] = choice;
  return profile;
}

bool gives_another_unit(const sheets::Answers::value_type& answer) {
  return sheets::is_another_unit(answer.second);
}

// Without its profile, a layout that had another unit could be read in dollars with no question.
auto least_needed(std::vector<sheets::Profile>& profiles) {
  const auto found = std::find_if(profiles.rbegin(), profiles.rend() - 1, [](const auto& profile) {
    return std::ranges::none_of(profile.answers, gives_another_unit);
  });
  return found != profiles.rend() - 1 ? found.base() - 1 : profiles.end() - 1;
}

}  // namespace

Result<std::vector<sheets::Profile>> ImportProfiles::all() const {
  const auto saved = store_.list_as<SavedProfile>(kProfilesTable);
  PLEDGER_TRY(saved);
  if (saved->empty()) return read_old_layouts(store_);
  std::vector<sheets::Profile> profiles(saved->size());
  std::ranges::transform(*saved, profiles.begin(), profile_in);
  return profiles;
}

Result<> ImportProfiles::remember(sheets::Profile profile, bool replaces_all) {
  auto known = all();
  PLEDGER_TRY(known);
  if (!replaces_all && !known->empty() && known->front() == profile) return {};
  const auto is_too_large = [&] { return encode(to_saved(profile)).size() > kMaxProfileBytes; };
  // These are only asked again. A skip or a unit matters even to a file that raises no doubt.
  for (const char* answer : {sheets::kEnter, sheets::kYes}) {
    if (!is_too_large()) break;
    std::erase_if(profile.answers, [&](const auto& each) { return each.second == answer; });
  }
  if (is_too_large()) std::erase_if(profile.answers, std::not_fn(gives_another_unit));
  if (is_too_large()) return {};
  const size_t replaced = std::erase_if(*known, [&](const sheets::Profile& old) {
    return old.headings == profile.headings &&
           (replaces_all || old.operation == profile.operation || old.is_inherited);
  });
  if (replaced == 0 && profile.mapping.empty() && profile.answers.empty()) return {};
  known->insert(known->begin(), std::move(profile));
  if (known->size() > kMaxProfiles) known->erase(least_needed(*known));
  for (size_t index = 0; index < known->size(); ++index) {
    store_.put(kProfilesTable, wallet::ordered_key(index), encode(to_saved((*known)[index])));
  }
  for (size_t gone = 0; gone < replaced; ++gone) {
    store_.erase(kProfilesTable, wallet::ordered_key(known->size() + gone));
  }
  return {};
}

Result<bool> ImportProfiles::requires_figures() const {
  return store_.get_as<uint8_t>(kFiguresTable, wallet::ordered_key(0)).map([](auto saved) {
    return saved == 1;
  });
}

void ImportProfiles::set_requires_figures(bool are_required) {
  store_.put(kFiguresTable, wallet::ordered_key(0), encode(are_required));
}

}  // namespace pledger::service
