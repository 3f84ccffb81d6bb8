#include "archive/check.h"

#include <set>

namespace pledger::archive {
namespace {

// It goes through the seals as a reader would, and then reads the objects that a reader passes
// over.
class SealsCheck {
 public:
  SealsCheck(Contents& contents, SealRange range, const OnObject& on_object)
      : contents_(contents), range_(range), on_object_(on_object), next_(range.first) {}

  Result<Findings> run() {
    while (next_ <= range_.last) PLEDGER_TRY(check_group());
    return std::move(findings_);
  }

 private:
  Result<> check_group() {
    const auto [branch, most] = contents_.place_of(next_);
    const SealRange part{next_, std::min(most, range_.last)};
    const auto names = contents_.list(branch, group_of(next_));
    PLEDGER_TRY(names);
    read_.clear();
    while (next_ <= part.last) PLEDGER_TRY(take_next(*names, part.last));
    for (const SealsName& name : *names) {
      // A later branch has replaced what lies beyond.
      if (read_.contains(name) || name.last < part.first || name.last > part.last) continue;
      const auto object = read(name);
      PLEDGER_TRY(object);
      if (*object) findings_.repeated.push_back(name_of(name));
    }
    return {};
  }

  Result<> take_next(const std::vector<SealsName>& names, ledger::SealNumber last) {
    for (const SealsName& name : Contents::those_with(names, next_)) {
      if (read_.contains(name)) continue;
      const auto object = read(name);
      PLEDGER_TRY(object);
      if (*object) return follow(**object, std::min(last, name.last));
    }
    for (const SealsName& name : names) {
      if (name.first > next_) last = std::min(last, name.first - 1);
    }
    note_lost(last);
    previous_.reset();
    return {};
  }

  // None if it is damaged or has gone.
  Result<std::optional<SealsObject>> read(const SealsName& name) {
    read_.insert(name);
    auto object = get_seals(contents_.bucket(), name, *contents_.validators());
    if (!object && !is_lost_object(object.error())) return fail(object.error());
    ++findings_.objects;
    size_t bytes = 0;
    if (object) {
      for (const ledger::SealFiles& files : object->run.seals) bytes += ledger::size_of(files);
    } else {
      findings_.damaged.push_back(object.error().message);
    }
    findings_.bytes += bytes;
    if (on_object_) PLEDGER_TRY(on_object_(name.last, bytes));
    return object ? std::optional(std::move(*object)) : std::nullopt;
  }

  Result<> follow(const SealsObject& object, ledger::SealNumber last) {
    const size_t from = next_ - object.name.first;
    const bool links =
        previous_.value_or(object.headers[from].previous) == object.headers[from].previous;
    for (size_t at = from; at <= last - object.name.first; ++at) {
      const auto scan =
          ledger::read_scan(object.headers[at], object.run.seals[at][index_of(ledger::Part::scan)]);
      if (!scan) continue;
      if (auto coded = ledger::coded_history_in(scan->changes)) findings_.coded = std::move(coded);
    }
    previous_ = hash_of(object.headers[last - object.name.first]);
    if (!links) {
      // Only a certificate could say which of the two sides is true.
      findings_.damaged.push_back(name_of(object.name) + " does not follow the seals before it");
      note_lost(last);
      return {};
    }
    next_ = last + 1;
    if (object.run.certificate) unproved_from_ = next_;
    return {};
  }

  // The seals since the last certificate go with them, since nothing proves those any longer.
  void note_lost(ledger::SealNumber last) {
    std::vector<SealRange>& lost = findings_.lost;
    if (lost.empty() || lost.back().last + 1 < unproved_from_) lost.push_back({unproved_from_});
    lost.back().last = last;
    unproved_from_ = next_ = last + 1;
  }

  Contents& contents_;
  const SealRange range_;
  const OnObject& on_object_;
  ledger::SealNumber next_;
  ledger::SealNumber unproved_from_ = next_;
  std::optional<ledger::SealHash> previous_;
  std::set<SealsName> read_;  // In this group.
  Findings findings_;
};

}  // namespace

Result<Findings> check_seals(Contents& contents, SealRange range, const OnObject& on_object) {
  return SealsCheck(contents, range, on_object).run();
}

Result<std::vector<std::string>> check_other_objects(Contents& contents,
                                                     const ledger::Genesis& genesis,
                                                     const ledger::CodedHistory& coded) {
  std::vector<std::string> faults;
  const auto note = [&](const auto& found) -> Result<> {
    if (!found && !is_lost_object(found.error())) return fail(found.error());
    if (!found) faults.push_back(found.error().message);
    return {};
  };
  const auto expect = [&](const std::string& name, const Bytes& content) {
    return note(get_sound(contents.bucket(), name,
                          [&](ByteView found) { return std::ranges::equal(found, content); }));
  };
  const ledger::SharedSet set = contents.validators();
  const auto is_marked = has_mark(contents.bucket(), set->ledger());
  PLEDGER_TRY(is_marked);
  if (!*is_marked) faults.push_back(std::string(kMarkName) + " is missing or damaged");
  PLEDGER_TRY(expect(kGenesisName, ledger::encode_genesis(genesis)));
  if (set->version() > 0)
    PLEDGER_TRY(expect(updates_name(set->version()), ledger::encode_updates(set->updates_from(0))));
  if (contents.listed_version() > set->version())
    faults.push_back(updates_name(contents.listed_version()) + " is damaged");
  ledger::SegmentHash hash = coded.last;
  for (uint64_t left = coded.segments; left > 0; --left) {
    const auto segment = contents.segment(left - 1, hash);
    PLEDGER_TRY(note(segment));
    if (!segment) break;  // It has the name of the one before it.
    hash = segment->plan.previous;
  }
  return faults;
}

Result<Checked> check_all(Contents& contents, const ledger::Genesis& genesis,
                          const OnObject& on_object) {
  const ledger::SealNumber last = contents.end().written;
  if (last == 0) return fail("not_found", contents.name() + " holds no certified seal");
  auto seals = check_seals(contents, {1, last}, on_object);
  PLEDGER_TRY(seals);
  auto others =
      check_other_objects(contents, genesis, seals->coded.value_or(ledger::CodedHistory{}));
  PLEDGER_TRY(others);
  return Checked{last, std::move(*seals), std::move(*others)};
}

}  // namespace pledger::archive
