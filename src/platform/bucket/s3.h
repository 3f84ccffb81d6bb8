#pragma once

#include "bucket/place.h"

namespace pledger::bucket {

// It reaches only the endpoint that it is given, follows no redirect, and takes its key only from
// the file. The key needs the rights to put, get and list, and none to delete.
//
// A status alone proves nothing, since a gateway may answer in the storage's place. A write counts
// once the storage has shown that it has those bytes, and a listing once it says that it has ended.
// A call that meets a passing fault is sent again, a few times at most.
Result<std::unique_ptr<Bucket>> open_s3(const Place& place);

// What this client needs of S3's XML replies.
struct S3Document {
  std::vector<std::string> keys;      // Of a listing.
  std::vector<std::string> prefixes;  // Its common ones.
  std::string is_truncated;           // Only "false" says that a listing has ended.
  std::string next_token;             // Where it goes on, in the listing's second version,
  std::string next_marker;            // and in its first, which is all that some storage knows.
  std::string error_code;
  std::string error_message;
};
Result<S3Document> read_s3_document(ByteView xml);

}  // namespace pledger::bucket
