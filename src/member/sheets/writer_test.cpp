#include "sheets/writer.h"

#include <gtest/gtest.h>

namespace pledger::sheets {
namespace {

TEST(WorkbookWriter, WritesNoRowsToADiskWhenItsFolderInMemoryIsMissing) {
  WorkbookWriter book({{"reference"}, {"amount"}});
  book.add({{"PRIVATE"}, {"1.00"}});
  EXPECT_TRUE(book.finish());
  const Result<Bytes> written = book.finish({}, "/dev/shm/no/such/folder");
  ASSERT_FALSE(written);
  EXPECT_EQ(written.error().code, "too_large");
}

}  // namespace
}  // namespace pledger::sheets
