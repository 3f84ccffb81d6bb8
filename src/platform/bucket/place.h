// The settings that say where a bucket is. Any part that keeps objects adds them to its own.
#pragma once

#include "bucket/bucket.h"
#include "config/settings.h"

namespace pledger::bucket {

struct Place {
  std::filesystem::path folder;
  std::string s3_endpoint;  // It has no default, and the folder is used without it.
  std::string s3_bucket;
  std::string s3_region = "us-east-1";
  std::filesystem::path s3_key_file;
  std::filesystem::path s3_authority;
};

config::Settings settings_of(Place& place);

std::string to_string(const Place& place);

// It checks the settings and reads the key, and does not yet reach the storage.
Result<std::unique_ptr<Bucket>> open(const Place& place);

}  // namespace pledger::bucket
