// Writes true objects of an archive, words of its names, and replies of S3 into a folder.
#include "archive_object_run.h"
#include "base/check.h"
#include "base/files.h"

int main(int argc, char** argv) {
  using namespace pledger;
  PLEDGER_CHECK(argc == 2);
  const std::filesystem::path folder = argv[1];
  std::filesystem::create_directories(folder);
  const auto write = [&](const char* name, ByteView content) {
    PLEDGER_CHECK(write_file(folder / name, content).has_value());
  };
  const Bytes seals = archive::encode_seals(fuzz::true_run());
  write("seals", store::without_checksum(seals).value());
  write("segment", archive::encode_segment({store::plan_after({}, 3, 7, store::kBlockBytes)}));
  write("branch", as_bytes("0001-0002-000000000003"));
  write("group", as_bytes("000000001"));
  write("second-copy", as_bytes("000000000002-000000000003.1"));
  write("listing", as_bytes("<ListBucketResult><Contents><Key>a/b</Key></Contents><CommonPrefixes>"
                            "<Prefix>a/c/</Prefix></CommonPrefixes><NextContinuationToken>t"
                            "</NextContinuationToken></ListBucketResult>"));
  write("error", as_bytes("<Error><Code>NoSuchKey</Code><Message>No</Message></Error>"));
}
