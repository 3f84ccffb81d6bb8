#include "sim/archive_check.h"

#include "sim/relay_links.h"

namespace pledger::sim {
namespace {

constexpr Duration kArchivesSilence = 2500ms;
constexpr Duration kArchiveCatchesUpWithin = 60s;

}  // namespace

ArchiveCheck::ArchiveCheck(World& world, Validators& validators)
    : world_(world), validators_(validators) {
  restart();
}

void ArchiveCheck::restart() {
  follower_.reset();
  const ledger::Genesis& genesis = validators_.genesis();
  contents_ = archive::Contents::open("archive", storage_,
                                      ledger::ValidatorSet::of_founders(genesis.charter))
                  .value_or(nullptr);
  if (!contents_) return;
  follower_.emplace(contents_, disk_, archive::Rules{genesis, verifier_, allow_any_act_},
                    validator::testing::tiny_policy().sizes);
}

std::shared_ptr<chain::Source> ArchiveCheck::feed_of(ValidatorId id) {
  return chain::open_feed("validator", [this, id](const std::string& path) {
    const auto response = std::make_shared<Result<net::HttpResponse>>(fail("timeout", "silence"));
    if (!validators_.is_up(id)) return *response;
    validators_.node(id).handle(
        {.target = path}, [response](const net::HttpReply& reply) { *response = whole(reply); });
    for (const Duration end = world_.now() + kArchivesSilence; !*response && world_.now() < end;) {
      if (!world_.scheduler.run_for(1ms)) break;
    }
    return *response;
  });
}

void ArchiveCheck::meet_a_fault() {
  Dice& dice = world_.dice;
  if (dice.one_in(storage_->is_down ? 5 : 30)) storage_->is_down = !storage_->is_down;
  storage_->loses_replies = dice.one_in(10);
  if (!dice.one_in(15)) return;
  world_.trace("the archive's power is cut");
  follower_.reset();
  dice.one_in(3) ? void(disk_ = store::MemoryFileSystem()) : disk_.cut_power(dice.next());
  restart();
}

void ArchiveCheck::look() {
  if (!world_.is_calm) meet_a_fault();
  if (world_.is_calm) storage_->is_down = storage_->loses_replies = false;
  advance();
}

void ArchiveCheck::advance() {
  if (!contents_) restart();
  if (!contents_) return;
  const auto source = feed_of(world_.dice.pick(validators_.present()));
  if (const auto updates = source->updates()) std::ignore = follower_->learn(*updates, *source);
  const Result<bool> stepped = follower_->advance({source});
  const bool is_refused = !stepped && (stepped.error().code == archive::kUnsoundSeal ||
                                       stepped.error().code == chain::kOtherHistory);
  world_.report.require(!is_refused, Promise::archive_is_whole,
                        is_refused ? stepped.error().message : "");
  world_.report.require(contents_->end().number() >= furthest_, Promise::archive_is_whole,
                        "the archive has gone back");
  furthest_ = contents_->end().number();
}

void ArchiveCheck::check_against(const std::vector<ledger::Seal>& seals) {
  const ledger::SealNumber last = seals.back().header.number;
  for (const Duration end = world_.now() + kArchiveCatchesUpWithin;
       furthest_ < last && world_.now() < end && world_.scheduler.run_for(100ms);) {
    look();
  }
  restart();
  size_t served = 0;
  for (chain::Reader reader(1, std::nullopt); contents_ && served < seals.size();) {
    const auto run = reader.read(*contents_->validators(), {contents_});
    if (!run || run->seals.empty()) break;
    for (const ledger::SealFiles& files : run->seals) {
      const auto seal = ledger::read_seal(files);
      if (served < seals.size() && seal && seal->header == seals[served].header) ++served;
    }
  }
  world_.report.require(served == seals.size(), Promise::archive_is_whole,
                        fmt::format("the archive serves {} of {} seals", served, seals.size()));
  world_.report[Count::archived_seals] = served;
}

}  // namespace pledger::sim
