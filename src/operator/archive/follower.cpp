#include "archive/follower.h"

#include <spdlog/spdlog.h>

#include "archive/mending.h"

namespace pledger::archive {
namespace {

ledger::SealHeader header_of(const ledger::SealFiles& files) {
  return ledger::read_header(files[index_of(ledger::Part::scan)]).value();
}

// Without the recoveries after `settled`, except those whose epoch the source shows to be
// certified.
ledger::SharedSet part_in_effect(const ledger::SharedSet& set, ledger::Epoch settled,
                                 chain::Source& source) {
  if (set->epoch() <= settled) return set;
  const auto shown = newest_certificate_of(source).value_or(std::nullopt);
  if (shown && check_past_certificate(*set, *shown))
    settled = std::max(settled, shown->seal.electorate.epoch);
  return set->as_of(ledger::first_version_of(settled + 1) - 1);
}

}  // namespace

Follower::Follower(std::shared_ptr<Contents> contents, store::FileSystem& disk, const Rules& rules,
                   const store::Sizes& sizes)
    : contents_(std::move(contents)), rules_(rules), judged_(disk, rules, sizes) {}

Result<> Follower::learn(std::span<const ledger::SignedUpdate> updates, chain::Source& source) {
  const ledger::SharedSet before = contents_->validators();
  ledger::Grounds grounds{.first_version = 0};
  if (const auto newest = contents_->end().certificate) grounds.governors = newest->seal.governors;
  const ledger::SharedSet heard = after_hearing(before, updates, grounds);
  if (heard->version() > heard_->version()) heard_ = heard;
  const ledger::SharedSet after = part_in_effect(heard, before->epoch(), source);
  if (after->version() <= before->version()) return {};
  PLEDGER_TRY(check_is_mounted(*contents_, rules_.genesis));
  reader_.reset();
  return contents_->adopt(after);
}

Result<bool> Follower::advance(const chain::Sources& sources) {
  if (!is_open_) {
    reader_.reset();
    PLEDGER_TRY(judged_.open());
    is_open_ = true;
  }
  if (!reader_) PLEDGER_TRY(start_from_end());
  return step(sources);
}

Result<> Follower::start_from_end() {
  unwritten_.reset();
  rebuilding_.reset();
  PLEDGER_TRY(check_is_mounted(*contents_, rules_.genesis));
  PLEDGER_TRY(contents_->adopt(contents_->validators()));  // In case that failed before.
  const Contents::End end = contents_->end();
  const auto hash = end.certificate ? std::optional(end.certificate->seal.hash) : std::nullopt;
  const ledger::Ledger& judged = judged_.ledger();
  if (judged.head().number == end.number() &&
      hash.value_or(judged.head_hash()) != judged.head_hash()) {
    is_open_ = false;
    PLEDGER_TRY(judged_.start_again());
    is_open_ = true;
  }
  reader_.emplace(end.number() + 1, hash);
  return {};
}

Result<bool> Follower::step(const chain::Sources& sources) {
  if (judged_.ledger().head().number + 1 < reader_->next()) return rebuild_state(sources);
  coded_ = ledger::coded_history_of(judged_.ledger().sealed_fields());
  if (!unwritten_) {
    auto run = reader_->read(*contents_->validators(), sources);
    if (!run && run.error().code == chain::kOtherHistory)
      return go_back_from_rival(run.error()).map([] { return true; });
    PLEDGER_TRY(run);
    if (run->seals.empty()) return put_segments(sources).map([] { return false; });
    step_back_ = 0;
    PLEDGER_TRY(judge(*run));
    if (!reader_) return true;
    unwritten_ = std::move(*run);
  }
  PLEDGER_TRY(write(*unwritten_, sources));
  unwritten_.reset();
  return judged_.maintain(contents_->end().number())
      .or_else([this](const Error&) { is_open_ = false; })
      .map([] { return true; });
}

// These seals were judged before they were written.
Result<bool> Follower::rebuild_state(const chain::Sources& sources) {
  const ledger::Ledger& judged = judged_.ledger();
  if (!rebuilding_) {
    rebuilding_.emplace(judged.head().number + 1, judged.head().number == 0
                                                      ? std::nullopt
                                                      : std::optional(judged.head_hash()));
  }
  chain::Sources own_first{contents_};
  own_first.insert(own_first.end(), sources.begin(), sources.end());
  const auto run = rebuilding_->read(*contents_->validators(), own_first, reader_->next() - 1);
  const bool is_of_lost_history = !run && run.error().code == chain::kOtherHistory;
  if (!is_of_lost_history) PLEDGER_TRY(run);
  is_open_ = false;
  if (is_of_lost_history) return judged_.start_again().map([] { return true; });
  for (const ledger::SealFiles& files : run->seals) PLEDGER_TRY(judged_.absorb(files));
  PLEDGER_TRY(judged_.maintain(contents_->end().number()));
  is_open_ = true;
  return !run->seals.empty();
}

// A recovery may have chosen the other side of a fork, and does not say where the two part.
Result<> Follower::go_back_from_rival(const Error& rivalry) {
  const Contents::End end = contents_->end();
  reader_.reset();
  if (!end.certificate) return {};  // Only seals that it has yet to certify are in doubt.
  if (end.certificate->seal.electorate.epoch >= contents_->validators()->epoch()) {
    return fail(rivalry.code, "the ledger has forked: " + rivalry.message);
  }
  step_back_ = std::max<ledger::SealNumber>(1, 2 * step_back_);
  return contents_->go_back(end.number() + 1 - std::min(step_back_, end.number()));
}

// It leaves no reader if the run cannot be written, since the judged ledger has to start again.
Result<> Follower::judge(const chain::Run& run) {
  for (const ledger::SealFiles& files : run.seals) {
    const ledger::SealHeader header = header_of(files);
    const ledger::Ledger& judged = judged_.ledger();
    if (header.number <= judged.head().number && judged_.has(header)) continue;
    const bool follows = header.number == judged.head().number + 1 &&
                         (header.number == 1 || header.previous == judged.head_hash());
    if (follows) {
      PLEDGER_TRY(judge_or_take(files).or_else([this](const Error&) { reader_.reset(); }));
      continue;
    }
    reader_.reset();
    is_open_ = false;
    return judged_.start_again();
  }
  return {};
}

// The banks may keep an unsound seal by a recovery, and it is then the ledger's history all the
// same.
Result<> Follower::judge_or_take(const ledger::SealFiles& files) {
  const ledger::SealHeader header = header_of(files);
  if (unsound_ && unsound_->first == hash_of(header)) {
    const ledger::Epoch epoch = ledger::epoch_start_of(judged_.ledger().sealed_fields()).epoch;
    const ledger::Recovery* recovery = contents_->validators()->recovery_after(epoch);
    if (recovery == nullptr || recovery->kept.number < header.number) return fail(unsound_->second);
    spdlog::error("{}, but a recovery has kept it", unsound_->second.message);
    return judged_.absorb(files).or_else([this](const Error&) { is_open_ = false; });
  }
  return judged_.judge(files).or_else([&](const Error& error) {
    is_open_ = false;
    if (error.code == kUnsoundSeal) unsound_ = {hash_of(header), error};
  });
}

Result<> Follower::write(const chain::Run& run, const chain::Sources& sources) {
  PLEDGER_TRY(check_is_mounted(*contents_, rules_.genesis));
  coded_ = ledger::coded_history_of(judged_.ledger().sealed_fields());
  PLEDGER_TRY(put_segments(sources));
  return contents_->append(run);
}

// They go before the seal that records them, since a ledger that is brought back needs them all.
// Validators on release 0.6 offer none, and hold nothing up.
Result<> Follower::put_segments(const chain::Sources& sources) {
  if (coded_.last == segments_written_) return {};
  const auto is_written = [this](store::SegmentIndex index, const ledger::SegmentHash& hash) {
    return hash == segments_written_ || contents_->segment(index, hash).has_value();
  };
  const auto segments = segments_from(sources, coded_, is_written);
  if (!segments && segments.error().code == chain::kNotOffered) return {};
  PLEDGER_TRY(segments);
  for (const store::Segment& segment : *segments) {
    PLEDGER_TRY(put_once(contents_->bucket(), segment_name(segment.plan.index, hash_of(segment)),
                         encode_segment(segment)));
  }
  segments_written_ = coded_.last;
  return {};
}

}  // namespace pledger::archive
