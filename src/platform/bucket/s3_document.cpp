#include <expat.h>

#include "bucket/s3.h"

namespace pledger::bucket {
namespace {

struct S3Parsing {
  S3Document document;
  std::string path;  // Of the open elements, each behind a slash.
  std::string text;

  void end_element() {
    if (path == "/ListBucketResult/IsTruncated") document.is_truncated = text;
    if (path == "/ListBucketResult/Contents/Key") document.keys.push_back(text);
    if (path == "/ListBucketResult/CommonPrefixes/Prefix") document.prefixes.push_back(text);
    if (path == "/ListBucketResult/NextContinuationToken") document.next_token = text;
    if (path == "/ListBucketResult/NextMarker") document.next_marker = text;
    if (path == "/Error/Code") document.error_code = text;
    if (path == "/Error/Message") document.error_message = text;
    path.resize(path.rfind('/'));
  }
};

}  // namespace

Result<S3Document> read_s3_document(ByteView xml) {
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(
      XML_ParserCreate(nullptr), XML_ParserFree);
  S3Parsing parsing;
  XML_SetUserData(parser.get(), &parsing);
  XML_SetElementHandler(
      parser.get(),
      [](void* state, const char* name, const char**) {
        auto& own = *static_cast<S3Parsing*>(state);
        own.path.append("/").append(name);
        own.text.clear();
      },
      [](void* state, const char*) { static_cast<S3Parsing*>(state)->end_element(); });
  XML_SetCharacterDataHandler(parser.get(), [](void* state, const char* text, int size) {
    static_cast<S3Parsing*>(state)->text.append(text, size);
  });
  if (XML_Parse(parser.get(), reinterpret_cast<const char*>(xml.data()),
                static_cast<int>(xml.size()), XML_TRUE) != XML_STATUS_OK) {
    return fail("io", "the storage's reply is not XML");
  }
  return std::move(parsing.document);
}

}  // namespace pledger::bucket
