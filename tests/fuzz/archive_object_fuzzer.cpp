// What an archive's storage gives back, which may be anything: an object of seals or of a segment,
// a word in a listing, or a reply of S3. Seals that pass as certified must be the true ones.
#include "archive_object_run.h"
#include "base/check.h"
#include "bucket/s3.h"

namespace pledger::archive {
namespace {

// Gives the same bytes for the first copy of any name.
class OneObject : public bucket::Bucket {
 public:
  explicit OneObject(Bytes content) : content_(std::move(content)) {}

  Result<> put(const std::string& name, ByteView) override { return fail(bucket::kExists, name); }
  Result<Bytes> get(const std::string& name) override {
    if (name.find('.') != name.npos) return fail(bucket::kNoObject, name);
    return content_;
  }
  Result<std::vector<std::string>> list(const std::string&) override { return {}; }

 private:
  Bytes content_;
};

void read_as_seals(ByteView input) {
  static const chain::Run kTrue = fuzz::true_run();
  static const ledger::SharedSet kSet = fuzz::set_of_one();
  OneObject storage(store::with_checksum(to_bytes(input)));
  const Result<SealsObject> object = get_seals(storage, {.first = 2, .last = 3}, *kSet);
  if (!object) {
    PLEDGER_CHECK(is_lost_object(object.error()) || object.error().code == "unknown_version");
    return;
  }
  PLEDGER_CHECK(object->headers.size() == 2 && object->headers.front().number == 2);
  if (object->run.certificate) PLEDGER_CHECK(object->run.seals == kTrue.seals);
}

void read_as_segment(ByteView input) {
  OneObject storage(to_bytes(input));
  const Result<store::Segment> segment = get_segment(storage, 0, {});
  PLEDGER_CHECK(!segment && is_lost_object(segment.error()));
}

void read_as_word(const std::string& word) {
  if (const auto branch = parse_branch(word)) PLEDGER_CHECK(folder_of(*branch) == "seals/" + word);
  if (const auto group = parse_group(word))
    PLEDGER_CHECK(folder_of({}, *group) == folder_of({}) + '/' + word);
  if (const auto name = parse_seals_name({}, 0, word)) {
    PLEDGER_CHECK(name_of(*name) == folder_of({}, 0) + '/' + word);
    PLEDGER_CHECK(0 < name->first && name->first <= name->last && name->last < kSealsInGroup);
  }
}

}  // namespace
}  // namespace pledger::archive

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pledger;
  const ByteView input(data, size);
  archive::read_as_seals(input);
  archive::read_as_segment(input);
  archive::read_as_word(std::string(as_text(input)));
  std::ignore = bucket::read_s3_document(input);
  return 0;
}
