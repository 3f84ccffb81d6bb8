#include "bucket/place.h"

#include "bucket/s3.h"

namespace pledger::bucket {

config::Settings settings_of(Place& place) {
  return {{"folder", &place.folder, "The folder for the objects, unless `s3_endpoint` is set."},
          {"s3_endpoint", &place.s3_endpoint,
           "S3-compatible storage to use in place of the folder, as \"https://HOST:PORT\"."},
          {"s3_bucket", &place.s3_bucket,
           "A bucket that exists there, as \"NAME\" or \"NAME/PREFIX\"."},
          {"s3_region", &place.s3_region, "The bucket's region, for which requests are signed."},
          {"s3_key_file", &place.s3_key_file,
           "A file with one line, ACCESS_KEY:SECRET_KEY. No credentials are looked for elsewhere."},
          {"s3_authority", &place.s3_authority,
           "The certificate that vouches for the endpoint, if the system's authorities do not."}};
}

std::string to_string(const Place& place) {
  return place.s3_endpoint.empty() ? place.folder.string()
                                   : place.s3_endpoint + "/" + place.s3_bucket;
}

Result<std::unique_ptr<Bucket>> open(const Place& place) {
  if (!place.s3_endpoint.empty()) return open_s3(place);
  if (!place.s3_bucket.empty())
    return fail("bad_config", "`s3_bucket` needs `s3_endpoint`, which has no default");
  if (place.folder.empty()) return fail("bad_config", "set `folder` or `s3_endpoint`");
  return open_folder(place.folder);
}

}  // namespace pledger::bucket
