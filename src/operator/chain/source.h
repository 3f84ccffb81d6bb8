// Somewhere that the ledger's history can be read: a validator, a relay, an archive or a disk.
// Nothing that a source gives is to be trusted. Reader checks it against certificates.
#pragma once

#include "ledger/validator_set.h"
#include "store/coded/segment.h"

namespace pledger::chain {

struct Headers {
  std::vector<ledger::SealHeader> headers;
  std::optional<ledger::Certificate> certificate;  // The newest that it has of any of those.
};

// Every call blocks, and may come from any thread.
class Source {
 public:
  virtual ~Source() = default;

  virtual std::string name() const = 0;  // For messages.
  // The newest seal of which it has a certificate, or 0.
  virtual Result<ledger::SealNumber> newest() = 0;
  // These two give at most `count`, from `first` on, and none if that seal is beyond its last.
  // An archive that has lost its last seals fails for those, though `newest` is before them.
  virtual Result<Headers> headers(ledger::SealNumber first, size_t count) = 0;
  virtual Result<std::vector<Bytes>> files(ledger::Part part, ledger::SealNumber first,
                                           size_t count) = 0;
  // Of the validators' set, from the founding.
  virtual Result<std::vector<ledger::SignedUpdate>> updates() = 0;
  // The description of a coded segment. The seals hold only its hash.
  virtual Result<store::Segment> segment(store::SegmentIndex index,
                                         const ledger::SegmentHash& hash) = 0;
};

using Sources = std::vector<std::shared_ptr<Source>>;

// From a source that is of a release with no such route, or that lacks the thing.
inline constexpr const char* kNotOffered = "not_offered";

// All three files of at most `count` seals from `first` on, unchecked.
Result<std::vector<ledger::SealFiles>> seals_from(Source& source, ledger::SealNumber first,
                                                  size_t count);
// Unchecked. None if it has no seal.
Result<std::optional<ledger::Certificate>> newest_certificate_of(Source& source);

// Walks down the chain of descriptions that ends in `coded`, and takes each from the first source
// that has the true one. It ends before one for which `is_enough` holds. The oldest comes first.
// The error is kNotOffered if some source answered so, and none gave the description.
Result<std::vector<store::Segment>> segments_from(
    const Sources& sources, const ledger::CodedHistory& coded,
    const std::function<bool(store::SegmentIndex, const ledger::SegmentHash&)>& is_enough = {});

}  // namespace pledger::chain
