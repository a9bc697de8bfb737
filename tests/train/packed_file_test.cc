#include <archive.h>
#include <archive_entry.h>

#include <filesystem>

#include "train/data_file_fixture.h"

namespace paceline {
namespace {

struct Packing {
  const char* name;
  int (*format)(archive*);
  int (*filter)(archive*);
};

class PackedFileTest : public DataFileTest, public testing::WithParamInterface<Packing> {
 protected:
  using Files = std::vector<std::pair<std::string, std::string>>;

  std::string Pack(const Files& files) const {
    std::string path = Write("", "packed");
    archive* writer = archive_write_new();
    GetParam().format(writer);
    GetParam().filter(writer);
    archive_write_set_bytes_in_last_block(writer, 1);
    archive_write_open_filename(writer, path.c_str());
    for (const auto& [name, text] : files) {
      archive_entry* entry = archive_entry_new();
      archive_entry_set_pathname(entry, name.c_str());
      archive_entry_set_filetype(entry, AE_IFREG);
      archive_entry_set_size(entry, static_cast<la_int64_t>(text.size()));
      archive_write_header(writer, entry);
      archive_write_data(writer, text.data(), text.size());
      archive_entry_free(entry);
    }
    EXPECT_EQ(archive_write_free(writer), ARCHIVE_OK);
    return path;
  }

  static std::string Rows() {
    std::string text;
    for (int row = 0; row < 100'000; ++row) text += fmt::format("{} {}:1\r\n", row % 2, row);
    return text;
  }
};

TEST_P(PackedFileTest, IsReadAsThePlainFile) {
  EXPECT_EQ(ReadPath(Pack({{"a", Rows()}})), Parse(Rows()));
  EXPECT_THAT(ErrorOfPath(Pack({{"a", Rows() + "bad 1\r\n"}})), HasSubstr(":100001: "));
  const std::string table = "label,a\n1,x\n0,y\n";
  if (GetParam().format == archive_write_set_format_raw) {
    // As pigz, pbzip2 and cat make them.
    std::ifstream file(Pack({{"a", table}}), std::ios::binary);
    const std::string stream(std::istreambuf_iterator<char>(file), {});
    EXPECT_EQ(Parse(stream + stream), Parse(table + table));
    EXPECT_THAT(ErrorOf(stream + "??" + stream.substr(2)), HasSubstr("damaged"));
  } else {
    EXPECT_EQ(ReadPath(Pack({{"a", table}, {"m/._a", "?"}, {"b", "a\tlabel\nx\t1\ny\t0"}})),
              Parse(table + table));
    EXPECT_THAT(ErrorOfPath(Pack({{"a", table}, {"b", "?\n"}})), HasSubstr("packed(\"b\"):1: "));
    EXPECT_EQ(ReadPath(Pack({{"a", "label,a\n"}, {"b", table}, {"c", "\n"}})), Parse(table));
  }
}

TEST_P(PackedFileTest, TakesNoZerosForPaddingThatMayBeAStream) {
  std::ifstream file(Pack({{"a", "1 1:1\n0 2:1\n"}}), std::ios::binary);
  const std::string stream(std::istreambuf_iterator<char>(file), {});
  const std::string padded = stream + std::string(512 - stream.size(), '\0');
  if (GetParam().format != archive_write_set_format_raw) {
    EXPECT_EQ(Parse(padded), Parse(stream));  // An archive shows where it ends.
  } else if (GetParam().filter != archive_write_add_filter_zstd) {
    EXPECT_EQ(Parse(stream + std::string(16, '\0')), Parse(stream));
    for (const std::string& damaged :
         {padded, padded + stream, stream + std::string(stream.size(), '\0')}) {
      EXPECT_THAT(ErrorOf(damaged), HasSubstr("damaged"));
    }
  } else {
    EXPECT_THAT(ErrorOf(padded), HasSubstr("damaged"));
  }
}

TEST_P(PackedFileTest, HasAllItsRowsOrIsRefusedWhereverABitFlips) {
  if (GetParam().filter == archive_write_add_filter_zstd) return;  // It was given no checksum.
  const std::string rows = "1 1:1\n0 2:1\n";
  Files files{{"a", rows}};
  if (GetParam().format != archive_write_set_format_raw) files.emplace_back("b", rows);
  std::ifstream file(Pack(files), std::ios::binary);
  const std::string good(std::istreambuf_iterator<char>(file), {});
  for (size_t at = 8; at < good.size(); ++at) {
    std::string damaged = good;
    damaged[at] ^= 4;
    if (ErrorOf(damaged) == "no error") {
      EXPECT_EQ(Parse(damaged), Parse(good)) << at;
    }
  }
}

TEST_P(PackedFileTest, IsRefusedIfCutShort) {
  const std::string path = Pack({{"a", Rows()}});
  std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2);
  EXPECT_THAT(ErrorOfPath(path), HasSubstr("cut short"));
}

INSTANTIATE_TEST_SUITE_P(
    , PackedFileTest,
    testing::Values(Packing{"gz", archive_write_set_format_raw, archive_write_add_filter_gzip},
                    Packing{"bz2", archive_write_set_format_raw, archive_write_add_filter_bzip2},
                    Packing{"xz", archive_write_set_format_raw, archive_write_add_filter_xz},
                    Packing{"zst", archive_write_set_format_raw, archive_write_add_filter_zstd},
                    Packing{"zip", archive_write_set_format_zip, archive_write_add_filter_none},
                    Packing{"tgz", archive_write_set_format_ustar, archive_write_add_filter_gzip}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace paceline
