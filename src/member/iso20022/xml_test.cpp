#include "iso20022/xml.h"

#include <gtest/gtest.h>

namespace pledger::iso20022 {
namespace {

std::string text_in(const std::string& encoding, const std::string& bytes, const char* lead = "") {
  const std::string file =
      lead + ("<?xml version='1.0' encoding='" + encoding) + "'?><a>" + bytes + "</a>";
  const Result<Element> root = read_xml(as_bytes(file), [](auto&, auto&) { return false; });
  return root ? root->text : root.error().code;
}

TEST(Xml, ADeclaredEncodingOfSingleBytesIsRead) {
  EXPECT_EQ(text_in("ISO-8859-15", "\xa4 f\xfcr"), "€ für");
  EXPECT_EQ(text_in("windows-1252", "\x80"), "€");
  EXPECT_EQ(text_in("iso-8859-2", "\xb3"), "ł");
  EXPECT_EQ(text_in("KOI8-R", "\xc4\xc1"), "да");
  EXPECT_EQ(text_in("ISO-8859-3", "\xa5"), "bad_document");  // That byte stands for nothing.
  EXPECT_EQ(text_in("Shift_JIS", "a"), "bad_document");
}

TEST(Xml, ABlankLineMayComeFirst) { EXPECT_EQ(text_in("UTF-8", "a", "\r\n"), "a"); }

}  // namespace
}  // namespace pledger::iso20022
