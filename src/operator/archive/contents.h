// What an archive's storage holds, as one chain of seals. It gives out only objects that it has
// just found sound, and passes over the others.
//
// A loss never passes for the end. A reader that asks for a seal which the storage is known to have
// had, and has no longer, gets an error, and only one that asks beyond those gets nothing.
#pragma once

#include <list>
#include <map>
#include <mutex>

#include "archive/objects.h"

namespace pledger::archive {

// Thread-safe, but only one thread may use `adopt`, `append` and `go_back`.
class Contents final : public chain::Source {
 public:
  // The seals of the archive end at the newest that has a certificate.
  struct End {
    std::optional<ledger::Certificate> certificate;  // None while the archive is empty.
    // The newest seal that the storage is known to have had. Those after `number` are lost.
    ledger::SealNumber written = 0;
    ledger::SealNumber number() const { return certificate ? certificate->seal.number : 0; }
  };

  // `known` is the newest set of validators that the caller has. It changes nothing.
  static Result<std::shared_ptr<Contents>> open(std::string name,
                                                std::shared_ptr<bucket::Bucket> bucket,
                                                const ledger::SharedSet& known);

  std::string name() const override { return name_; }
  Result<ledger::SealNumber> newest() override { return end().number(); }
  Result<chain::Headers> headers(ledger::SealNumber first, size_t count) override;
  Result<std::vector<Bytes>> files(ledger::Part part, ledger::SealNumber first,
                                   size_t count) override;
  Result<std::vector<ledger::SignedUpdate>> updates() override;
  Result<store::Segment> segment(store::SegmentIndex index,
                                 const ledger::SegmentHash& hash) override;

  bucket::Bucket& bucket() const { return *bucket_; }
  ledger::SharedSet validators() const;
  End end() const;
  void note_written(ledger::SealNumber seal);  // As something other than the storage tells.
  // Of the newest object of updates that the storage listed at the opening, sound or not.
  uint64_t listed_version() const { return listed_version_; }
  // It is told each seal that a reader wanted and that no sound object has. Set it before any
  // reads.
  void on_lost_seal(std::function<void(ledger::SealNumber)> tell) { on_lost_ = std::move(tell); }

  // Writes a newer set. After a recovery, the end goes back to the last object that it keeps.
  Result<> adopt(const ledger::SharedSet& set);
  Result<> put_updates();
  // Writes seals that go on from the last that were appended, or else from the end.
  Result<> append(const chain::Run& run);
  // Puts the end before that seal. What is appended next begins a branch.
  Result<> go_back(ledger::SealNumber seal);
  // Writes seals from before the end once more, in objects that readers prefer to the old ones.
  Result<> mend(const chain::Run& run);

  // The branch that has this seal, and the last seal that can be in an object with it.
  std::pair<Branch, ledger::SealNumber> place_of(ledger::SealNumber seal) const;
  // The objects of one group, as the storage lists them now.
  Result<std::vector<SealsName>> list(const Branch& branch, uint64_t group);
  // Of `names`, those that have the seal, in the order in which a reader tries them.
  static std::vector<SealsName> those_with(std::vector<SealsName> names, ledger::SealNumber seal);

 private:
  using SharedObject = std::shared_ptr<const SealsObject>;
  using Group = std::pair<Branch, uint64_t>;

  Contents(std::string name, std::shared_ptr<bucket::Bucket> bucket, ledger::SharedSet known)
      : name_(std::move(name)), bucket_(std::move(bucket)), set_(std::move(known)) {}

  // These four are in contents_end.cpp.
  Result<> load_updates();
  Result<> load_branches();
  Result<> load_updates_from_seals();
  Result<End> find_end(ledger::SealNumber at_most);

  Result<std::vector<SealsName>> cached_list(const Branch& branch, uint64_t group);
  Result<SharedObject> object_with(ledger::SealNumber seal);
  // Gives `take` each seal's object and its place there, for as long as that returns true.
  Result<> visit(ledger::SealNumber first, size_t count,
                 const std::function<bool(const SealsObject&, size_t)>& take);
  Result<> put(const chain::Run& run, bool is_mending);

  const std::string name_;
  const std::shared_ptr<bucket::Bucket> bucket_;
  std::function<void(ledger::SealNumber)> on_lost_;
  uint64_t listed_version_ = 0;

  mutable std::mutex mutex_;  // Never held over I/O.
  ledger::SharedSet set_;
  std::vector<Branch> branches_;  // The oldest first. The last may have no object yet.
  End end_;
  uint64_t writes_ = 0;  // A listing or an object that was read across a write is not cached.
  std::map<Group, std::vector<SealsName>> listings_;
  std::list<SharedObject> recent_;  // A reader asks for each seal four times.
};

}  // namespace pledger::archive
