// An archive in memory beside a story's validators, which it reads through their real routes.
#pragma once

#include <set>

#include "archive/check.h"
#include "archive/follower.h"
#include "chain/feed.h"
#include "store/memory_file_system.h"
#include "validator/testing/recovering.h"
#include "validator/testing/story.h"

namespace pledger::archive {

using validator::ValidatorId;
using validator::testing::Story;

struct MemoryBucket final : bucket::Bucket {
  Result<> put(const std::string& name, ByteView content) override {
    if (is_down) return fail("io", "the storage is down");
    if (!objects.try_emplace(name, to_bytes(content)).second) return fail(bucket::kExists, name);
    if (loses_replies) return fail("io", "the reply was lost");
    return {};
  }

  Result<Bytes> get(const std::string& name) override {
    if (is_down) return fail("io", "the storage is down");
    if (!objects.contains(name)) return fail(bucket::kNoObject, name + " is missing");
    return objects.at(name);
  }

  Result<std::vector<std::string>> list(const std::string& folder) override {
    if (is_down) return fail("io", "the storage is down");
    const std::string prefix = folder.empty() ? "" : folder + "/";
    std::set<std::string> words;
    for (const auto& [name, content] : objects) {
      if (name.starts_with(prefix))
        words.insert(name.substr(prefix.size(), name.find('/', prefix.size()) - prefix.size()));
    }
    return std::vector(words.begin(), words.end());
  }

  std::vector<std::string> names_of_seals() const {
    std::vector<std::string> names;
    for (const auto& [name, content] : objects) {
      if (name.starts_with(kSealsFolder)) names.push_back(name);
    }
    return names;
  }

  std::map<std::string, Bytes> objects;
  bool is_down = false;
  bool loses_replies = false;  // To writes that it has carried out.
};

class Rig {
 public:
  explicit Rig(Story& given) : story(given) { restart(); }

  void restart() {
    follower.reset();
    contents = opened();
    follower.emplace(contents, disk, Rules{story.cluster.genesis(), *verifier, allow_any_act},
                     validator::testing::tiny_policy().sizes);
  }

  std::shared_ptr<Contents> opened() const {
    const auto founders = ledger::ValidatorSet::of_founders(story.cluster.genesis().charter);
    return Contents::open("archive", storage, founders).value();
  }

  std::shared_ptr<chain::Source> feed_of(ValidatorId id) {
    return chain::open_feed("validator", [this, id](const std::string& path) {
      return Result<net::HttpResponse>(story.get(id, path));
    });
  }

  // The archive as others read it.
  std::shared_ptr<chain::Source> served() {
    return chain::open_feed(
        "archive", [this](const std::string& path) -> Result<net::HttpResponse> {
          if (storage->is_down) return fail("unreachable", "the archive is down");
          const net::HttpReply reply = chain::feed_reply(*contents, path);
          net::HttpResponse response{reply.status};
          for (const auto& piece : reply.body)
            response.body.insert(response.body.end(), piece->begin(), piece->end());
          return response;
        });
  }

  Result<> follow(const chain::Sources& sources) {
    if (const auto updates = sources.front()->updates())
      PLEDGER_TRY(follower->learn(*updates, *sources.front()));
    Result<bool> has_advanced = true;
    while (has_advanced.value_or(false)) has_advanced = follower->advance(sources);
    return has_advanced.map([](bool) {});
  }
  Result<> follow(ValidatorId id) { return follow({feed_of(id)}); }

  // Commits so many seals at that validator, and archives them in several objects.
  [[nodiscard]] bool grow(ValidatorId id, size_t objects, size_t seals_in_each = 3) {
    for (; objects > 0; --objects) {
      if (!story.fill_seals(id, seals_in_each) || !follow(id)) return false;
    }
    return end() == story.status(id).seal;
  }

  ledger::SealNumber end() const { return contents->end().number(); }

  // What a reader gets of it, up to the first seal that it does not give.
  std::vector<ledger::SealFiles> read_all() {
    std::vector<ledger::SealFiles> seals;
    for (chain::Reader reader(1, std::nullopt);;) {
      const auto run = reader.read(*contents->validators(), {served()});
      if (!run || run->seals.empty()) return seals;
      seals.insert(seals.end(), run->seals.begin(), run->seals.end());
    }
  }

  Findings check() const { return check_seals(*opened(), {1, end()}).value(); }

  Story& story;
  const std::shared_ptr<MemoryBucket> storage = std::make_shared<MemoryBucket>();
  store::MemoryFileSystem disk;
  const proof::MockVerifier sound_verifier{proof::CpuCost{}};
  const proof::Verifier* verifier = &sound_verifier;  // From the next restart.
  std::shared_ptr<Contents> contents;

  const ledger::ActCheck allow_any_act = [](auto&&...) { return Result<>{}; };
  std::optional<Follower> follower;
};

// The seals up to `last` as that validator's feed gives them, as far as it does.
inline std::vector<ledger::SealFiles> seals_at(Rig& rig, ValidatorId id, ledger::SealNumber last) {
  std::vector<ledger::SealFiles> seals;
  while (seals.size() < last) {
    const auto some = seals_from(*rig.feed_of(id), seals.size() + 1, last - seals.size());
    if (!some || some->empty()) break;
    seals.insert(seals.end(), some->begin(), some->end());
  }
  return seals;
}

// They must all be down.
[[nodiscard]] inline bool install_and_start(Story& story, const validator::RecoveryAct& draft) {
  const validator::RecoveryAct act = enacted(story.cluster, draft);
  for (const ValidatorId id : act.link().update.voters) {
    if (!install_at(story.cluster, id, act)) return false;
    story.cluster.start(id);
  }
  return story.settle(std::chrono::minutes(2));
}

inline void kill_all(Story& story) {
  for (const ValidatorId id : story.cluster.all()) {
    if (story.cluster.is_up(id)) story.cluster.kill(id);
  }
}

}  // namespace pledger::archive
