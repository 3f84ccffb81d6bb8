// An archive's objects, one at a time: what each holds, and how it is known to be sound.
#pragma once

#include "archive/names.h"
#include "bucket/bucket.h"
#include "chain/reader.h"

namespace pledger::archive {

// The object is there, and is not what its name says.
inline constexpr const char* kDamagedObject = "damaged_object";
// It is sound, but a recovery has left out its seals.
inline constexpr const char* kLeftOutObject = "left_out_object";
inline bool is_lost_object(const Error& error) {
  return error.code == kDamagedObject || error.code == kLeftOutObject ||
         error.code == bucket::kNoObject;
}

struct SealsObject {
  SealsName name;
  chain::Run run;
  std::vector<ledger::SealHeader> headers;
};

Bytes encode_seals(const chain::Run& run);
// It checks that the seals are those of the name, that they form a chain, and that any certificate
// holds. Seals with no certificate of their own are proved only by the objects that follow them.
Result<SealsObject> get_seals(bucket::Bucket& bucket, const SealsName& name,
                              const ledger::ValidatorSet& set);
// The same, but it does not check who has signed the certificate.
Result<SealsObject> get_unproved_seals(bucket::Bucket& bucket, const SealsName& name);

// Writes the object under the first free copy of that name, from `copy` on, and gives that number.
// It writes nothing if it meets a copy that has this content already.
Result<uint32_t> put_once(bucket::Bucket& bucket, const std::string& name, ByteView content,
                          uint32_t copy = 0);
// The first copy of that name for which `is_sound` holds. It reads only copies that are listed.
Result<Bytes> get_sound(bucket::Bucket& bucket, const std::string& name,
                        const std::function<bool(ByteView)>& is_sound);

Bytes encode_segment(const store::Segment& segment);
Result<store::Segment> get_segment(bucket::Bucket& bucket, store::SegmentIndex index,
                                   const ledger::SegmentHash& hash);

// Whether the storage has the mark of an archive. It fails if that is of another ledger.
Result<bool> has_mark(bucket::Bucket& bucket, const ledger::LedgerId& ledger);
Result<> put_mark(bucket::Bucket& bucket, const ledger::Genesis& genesis);  // With the genesis.

}  // namespace pledger::archive
