#include "contracts/pool/api/imports/import_profiles.h"

#include <algorithm>

namespace pledger::service {
namespace {

constexpr const char* kProfilesTable = "import_profiles.1";  // By position, the newest first.
constexpr const char* kFiguresTable = "import_policy.1";
// Up to release 0.4. It is read until there is a profile, with which its rows are saved anew.
constexpr const char* kLayoutsTable = "import_layouts.1";

constexpr size_t kMaxProfiles = 50;
// One large value would slow down every read and write near it.
constexpr size_t kMaxProfileBytes = 32 << 10;

struct SavedProfile {
  struct Part {
    std::string option;
    std::string value;
  };
  struct Answer {
    uint64_t topic = 0;
    std::string choice;
  };

  std::vector<std::string> headings;
  std::string operation;
  bool keeps_operation = false;
  bool is_inherited = false;
  std::vector<Part> mapping;
  std::vector<Answer> answers;
};

struct SavedLayout {
  std::vector<std::string> heading_keys;
  std::string reference, operation, amount, counterparty, draws, repayments, draw_word, repay_word;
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

sheets::Profile profile_in(const SavedLayout& saved) {
  sheets::Profile profile{.headings = sheets::headings_of_profile(saved.heading_keys),
                          .is_inherited = true};
  profile.mapping = {
      {"reference_column", saved.reference}, {"operation_column", saved.operation},
      {"amount_column", saved.amount},       {"counterparty_column", saved.counterparty},
      {"draw_column", saved.draws},          {"repay_column", saved.repayments},
      {"draw_word", saved.draw_word},        {"repay_word", saved.repay_word}};
  std::erase_if(profile.mapping, [](const auto& part) { return part.second.empty(); });
  return profile;
}

template <class Saved>
Result<std::vector<sheets::Profile>> profiles_in(wallet::Store& store, const char* table) {
  return store.list_as<Saved>(table).map([](const std::vector<Saved>& rows) {
    std::vector<sheets::Profile> profiles;
    profiles.reserve(rows.size());
    for (const Saved& saved : rows) profiles.push_back(profile_in(saved));
    return profiles;
  });
}

}  // namespace

Result<std::vector<sheets::Profile>> ImportProfiles::all() const {
  auto profiles = profiles_in<SavedProfile>(store_, kProfilesTable);
  return profiles && profiles->empty() ? profiles_in<SavedLayout>(store_, kLayoutsTable) : profiles;
}

Result<> ImportProfiles::remember(sheets::Profile profile, bool replaces_all) {
  auto known = all();
  PLEDGER_TRY(known);
  if (!replaces_all && !known->empty() && known->front() == profile) return {};
  // A profile that has lost its answers only asks again.
  if (encode(to_saved(profile)).size() > kMaxProfileBytes) profile.answers.clear();
  if (encode(to_saved(profile)).size() > kMaxProfileBytes) return {};
  const size_t replaced = std::erase_if(*known, [&](const sheets::Profile& old) {
    return old.headings == profile.headings &&
           (replaces_all || old.operation == profile.operation || old.is_inherited);
  });
  if (replaced == 0 && profile.mapping.empty() && profile.answers.empty()) return {};
  known->insert(known->begin(), std::move(profile));
  known->resize(std::min(known->size(), kMaxProfiles));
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
