#pragma once

#include "bucket/place.h"

namespace pledger::bucket {

// It reaches only the endpoint that it is given, follows no redirect, and takes its key only from
// the file. The key needs the rights to put, get and list, and none to delete.
Result<std::unique_ptr<Bucket>> open_s3(const Place& place);

// What this client needs of S3's XML replies.
struct S3Document {
  std::vector<std::string> keys;      // Of a listing.
  std::vector<std::string> prefixes;  // Its common ones.
  std::string next_page;              // Empty on the last.
  bool is_listing = false;
  std::string error_code;
  std::string error_message;
};
Result<S3Document> read_s3_document(ByteView xml);

}  // namespace pledger::bucket
