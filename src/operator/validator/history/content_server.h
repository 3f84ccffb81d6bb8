#pragma once

#include <deque>

#include "validator/context.h"
#include "validator/timing.h"

namespace pledger::validator {

// The oldest seal from which on a disk can give a segment's content. The genesis makes the first.
inline ledger::SealNumber content_from(const store::Archive& archive) {
  return archive.first() <= 2 ? 1 : archive.first();
}

// Gives peers the content of coded segments whose seals are still whole here. After a recovery that
// may be all that is left of them. It reads for one request at a time, at the pace of a rebuild.
class ContentServer {
 public:
  ContentServer(Context& context, std::shared_ptr<const store::Archive> archive);

  void serve(ValidatorId from, const ContentWanted& wanted);

 private:
  class Reader;

  void serve_next();

  Context& context_;
  std::shared_ptr<Reader> reader_;
  std::deque<std::pair<ValidatorId, ContentWanted>> waiting_;
  bool is_reading_ = false;
  Instant resume_at_;
  Alarm alarm_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
