// A sheet as spreadsheets really save it gives the same rows, or a message that names the cause.
#include "patch_files/sheet.hpp"

#include <gmock/gmock.h>

#include "patch_files/csv.hpp"
#include "patch_files/sheet_patch.hpp"
#include "show/load.hpp"

namespace corvane::patch_files {
namespace {

using testing::HasSubstr;

const std::string kHeader = "receiver,output,stream,channel,label,delay\n";

template <class T>
std::string mistake_of(const Result<T>& result) {
  return result ? "no mistake" : result.error().message;
}

std::string in_utf16(std::u16string_view text, bool is_big_endian) {
  std::string bytes;
  for (const char16_t unit : text) {
    bytes += static_cast<char>(is_big_endian ? unit >> 8 : unit);
    bytes += static_cast<char>(is_big_endian ? unit : unit >> 8);
  }
  return bytes;
}

TEST(Sheet, GivesTheSameRowHoweverItWasSaved) {
  constexpr std::u16string_view kWide =
      u"\ufeffreceiver\toutput\tstream\tchannel\tlabel\tdelay\r\namp\t2\tmain\t3\tÅsa, 声\t2.5ms\r\n";
  const std::string untidy =
      fmt::format("\xef\xbb\xbf{0} amp , 2.0 ,main,3,\"Åsa,\r\n声\u00a0\",2.5 MS,,\r\n\r\n,,,,,\r\n{0}", kHeader);
  const std::string german =
      "sep=;\rFriday, main stage;;\r\rLABEL;Delay (ms);Channel;Notes;Stream;Output;Receiver\r"
      "Åsa, 声;2,5;3;x;main;2;amp\r;;;a note\r";
  const std::array texts{kHeader + "amp,2,main,3,\"Åsa, 声\",120", untidy, german, in_utf16(kWide, false),
                         in_utf16(kWide, true)};
  for (const std::string& text : texts) {
    const Result<Sheet> sheet = read_sheet(text);
    ASSERT_TRUE(sheet) << text << mistake_of(sheet);
    EXPECT_THAT(sheet->rows, testing::ElementsAre(SheetRow{"amp", 1, "main", 2, "Åsa, 声", 120})) << text;
  }
}

TEST(Sheet, ThatCannotBeReadIsToldTheRowAndTheCause) {
  for (const auto& [text, words] : std::vector<std::pair<std::string, std::string>>{
           {"", "no header"},
           {kHeader, "no row"},
           {"PK\3\4", "workbook"},
           {"title\nreceiver,output,stream\n", "row 2: there is no column \"channel\""},
           {"receiver,output,stream,channel,Output\n", "two columns"},
           {"receiver,output,stream,channel,delay (yards)\n", "yards"},
           {kHeader + "amp,1,main,1,\xc5sa", "line 2 is not UTF-8"},
           {kHeader + "amp,1,main,1,\"two\nlines\"\r\n\r\namp,1-2,main,1", "row 4: the output must be one number"},
           {kHeader + "amp,0,main,1", "counting from 1"},
           {kHeader + "amp,1.000,main,1", "one number"},
           {kHeader + ",1,main,1", "row 2: it has no receiver"},
           {kHeader + "amp,1", "ends before its stream"},
           {kHeader + "amp,1,,1", "no stream"},
           {kHeader + "amp,1,main,1,a,2,5ms", "more cells"},
           {kHeader + "amp,1,main,1,a,\"1,250\"", "thousands"},
           {kHeader + "amp,1,main,1,a,1.250ms", "thousands"},
           {"receiver;output;stream;channel;delay (ms)\namp;1;main;1;1,250", "thousands"},
           {"receiver,output,stream,channel,delay (')\namp,1,main,1,90", "row 1: a delay cannot be in"},
           {kHeader + ",,,,,(ms)\namp,1,main,1,a,90", "row 2: it has \"(ms)\""},
           {",,,,,ms\n" + kHeader + "amp,1,main,1,a,90", "row 1: a delay's unit"},
           {"receiver,output,stream,channel,delay,unit\namp,1,main,1,90,ms", "row 2: a delay's unit"},
           {kHeader + "receiver,output,stream,channel,label,delay (ms)\namp,1,main,1,a,90",
            "row 2: its headings differ"},
           {"receiver\toutput\tstream\tchannel\tnote\namp\t1\tmain\t1\t\"\namp\t2\tmain\t2\t\"\n",
            "row 2: a quotation mark"},
           {"receiver\toutput\ta\tb\tstream\tchannel\namp\t1\t\"\t\"\tmain\t1\n", "row 2: a quotation mark"},
           {kHeader + "amp,1,main,1,a,7s", "from 0 to 6 s"},
           {kHeader + "amp,1,main,1,\"open\namp,2,main,2", "row 2: a quotation mark is never closed"},
           {kHeader + "amp,1,main,1," + std::string(300, 'a'), "255 bytes"},
           {kHeader + std::string(20'000, ','), "columns at most"},
           {std::string(kMostSheetBytes + 1, 'a'), "16 MiB"},
       })
    EXPECT_THAT(mistake_of(read_sheet(text)), HasSubstr(words));
}

TEST(Sheet, HoldsItsStatedNumberOfRows) {
  std::vector<SheetRow> rows(kMostRows, {"amp"});
  EXPECT_TRUE(read_sheet(write_sheet(rows)));
  rows.push_back({"amp"});
  EXPECT_THAT(mistake_of(read_sheet(write_sheet(rows))), HasSubstr("50000 rows at most"));
}

TEST(Sheet, KeepsALabelAsTextAndGivesItBack) {
  const std::vector<std::string> risky{"=1+1", "+48V", "-6",  "@SUM(A1)", "＝1", "'=1",
                                       "1-2",  "007",  "1e5", "Mar 3",    "TRUE"};
  const std::vector<std::string> plain{"808 kick", "'tis", "a\"b;c,d", "12\" tom", "May"};
  for (const auto& labels : {risky, plain}) {
    for (const std::string& label : labels) {
      EXPECT_EQ(escaped(label), (labels == risky ? "'" : "") + label);
      const std::vector<SheetRow> rows{{"amp", 0, label, 0, label, 0, label}};
      for (const char separator : {',', ';', '\t'})
        EXPECT_EQ(read_sheet(write_sheet(rows, separator)).value().rows, rows);
    }
  }
}

TEST(Sheet, GivesBackEveryDelayToTheSample) {
  std::vector<SheetRow> rows;
  for (std::int32_t delay = 0; delay <= media::kMaxDelaySamples; delay += 7)
    rows.push_back({"amp", 0, "", {}, "", delay});
  EXPECT_TRUE(read_sheet(write_sheet(rows, ';')).value().rows == rows);
}

class Importing : public testing::Test {
 protected:
  Result<Import> import_rows(const std::string& rows, bool replaces = false) const {
    return import_of(read_sheet("receiver,output,stream,channel,channel label\n" + rows).value(), show, live, {},
                     replaces);
  }

  show::Show show = show::parse_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    device = [{ name = "amp", kind = "console", switch = "core", outputs = 4 }]
    stream = [{ name = ["main", "keys"], from = "amp", labels = [["L", "R"], []] }])")
                        .value();
  Snapshot live{{{"amp", std::vector<control::ListedOutput>(4)}}, {{control::Verb::add, "amp", 0, "main", 0, 2, 0}}};
};

TEST_F(Importing, NamesTheRowThatDoesNotFitTheShow) {
  for (const auto& [rows, words] : std::vector<std::pair<std::string, std::string>>{
           {"amps,1,main,1", "row 2: the show has no receiver called \"amps\""},
           {"*,1,main,1", "no receiver"},
           {"amp,1,mains,1", "did you mean \"main\""},
           {"amp,1,main,3", "row 2: main has"},
           {"amp,1,main,", "say which"},
           {"amp,1,main,1\n\namp,1,main,2", "row 4: output 1 of amp is in row 2 too"},
           {"amp,3,keys,1,a\namp,4,keys,1,b", "row 3: row 2 gives channel 1 of keys another label"},
       })
    EXPECT_THAT(mistake_of(import_rows(rows)), HasSubstr(words));
}

TEST_F(Importing, RefusesTwoLabelsForAChannelThoughOneIsItsPresentLabel) {
  live.routes.push_back({control::Verb::add, "amp", 2, "main", 0, 1, 0});
  for (const char* rows :
       {"amp,1,main,1,Left\namp,3,main,1,L", "amp,1,main,1,L\namp,3,main,1,Left", "amp,1,main,1,Left\namp,4,main,1,L"})
    EXPECT_THAT(mistake_of(import_rows(rows)), HasSubstr("row 3: row 2 gives channel 1 of main another label"));
  EXPECT_EQ(import_rows("amp,1,main,1,Left\namp,3,main,1,").value().labels.size(), 1);
  EXPECT_TRUE(import_rows("amp,1,main,1,L\namp,3,main,1,L").value().changes.empty());
}

TEST_F(Importing, JoinsRowsIntoRoutesInWhateverOrderTheyAre) {
  EXPECT_THAT(import_rows("amp,4,keys,2\namp,3,keys,1")->patch.edits,
              testing::ElementsAre(control::Edit{control::Verb::add, "amp", 2, "keys", 0, 2}));
}

TEST_F(Importing, DoesNotGiveANewSourceTheLabelThatTheRowHadForTheLast) {
  EXPECT_TRUE(import_rows("amp,1,keys,1,L")->labels.empty());
  EXPECT_EQ(import_rows("amp,1,keys,1,Piano")->labels.size(), 1);
}

TEST_F(Importing, NamesTheRowOfALabelThatItPassesOver) {
  EXPECT_THAT(import_rows("amp,1,keys,1,L")->notes, testing::ElementsAre(HasSubstr("Row 2: keys:1")));
  EXPECT_TRUE(import_rows("amp,1,main,2,L\namp,2,main,2,R")->labels.empty());
}

TEST_F(Importing, LosesNoLabelWhenOutputsAreCrossed) {
  const Import crossed = import_rows("amp,1,main,2,L\namp,2,main,1,R").value();
  EXPECT_TRUE(crossed.labels.empty());
  EXPECT_THAT(crossed.notes, testing::ElementsAre(HasSubstr("Row 2: main:2"), HasSubstr("Row 3: main:1")));
}

TEST_F(Importing, PatchesARowThatSeemsToBeSoAlreadyAndTouchesNoLock) {
  const control::Patch patch = import_rows("amp,1,main,1")->patch;
  EXPECT_EQ(patch.edits.size(), 1);
  EXPECT_TRUE(patch.settings.empty());
}

TEST_F(Importing, NeverTakesAnExportedForeignStreamForAnotherOfItsName) {
  for (const media::OutputId output : {2, 3}) {
    const media::Stream stream{.dialect = {{static_cast<std::uint8_t>(96 + output)}}};
    live.routes.push_back({control::Verb::add, "amp", output, "dj", 0, 1, 0, stream});
  }
  const std::vector<SheetRow> rows = rows_of(show, live, true);
  const auto row_of = [&](int output, int exported) {
    const auto is_it = [&](const SheetRow& it) { return it.receiver == "amp" && it.output == exported - 1; };
    return fmt::format("amp,{},{},1", output, std::ranges::find_if(rows, is_it)->stream);
  };
  EXPECT_TRUE(import_rows(row_of(3, 3) + "\n" + row_of(4, 4)).value().changes.empty());
  const control::Edit crossed = import_rows(row_of(3, 4)).value().patch.edits.at(0);
  EXPECT_EQ(crossed.stream, "dj");
  EXPECT_EQ(crossed.foreign, live.routes.back().foreign);

  live.routes.pop_back();
  EXPECT_TRUE(import_rows(row_of(3, 3)).value().changes.empty());
  EXPECT_THAT(mistake_of(import_rows(row_of(4, 4))), HasSubstr("row 2: the show has no stream"));
}

TEST_F(Importing, TellsApartForeignStreamsOfOneName) {
  for (const media::OutputId output : {2, 3}) {
    const media::Stream stream{.dialect = {{static_cast<std::uint8_t>(96 + output)}}};
    live.routes.push_back({control::Verb::add, "amp", output, "dj", 0, 1, 0, stream});
  }
  const Import same = import_rows("amp,3,dj,1\namp,4,dj,1").value();
  EXPECT_TRUE(same.changes.empty());
  EXPECT_EQ(same.patch.edits.at(1).foreign, live.routes[2].foreign);
  EXPECT_THAT(mistake_of(import_rows("amp,1,dj,1")), HasSubstr("row 2: two foreign streams"));

  Snapshot other = live;
  other.routes[2].foreign = other.routes[1].foreign;
  EXPECT_THAT(differences(live, other).at(0).detail, HasSubstr("another SDP"));
}

TEST_F(Importing, TakesItsOwnRowsForAForeignStreamWhoseNameHasSpacesAtItsEnds) {
  for (const char* name : {"DJ ", " DJ", " "}) {
    const media::Stream stream{.dialect = {{96}}};
    live.routes = {{control::Verb::add, "amp", 2, name, 0, 1, 0, stream}};
    const std::string cell = rows_of(show, live, false).back().stream;
    const Result<Import> same = import_rows(fmt::format("amp,3,\"{}\",1", cell));
    EXPECT_TRUE(same && same->changes.empty()) << cell;
  }
}

TEST_F(Importing, SilencesOutputsThatHaveNoRowOnlyIfAsked) {
  EXPECT_TRUE(import_rows("amp,1,main,1")->changes.empty());
  EXPECT_THAT(import_rows("amp,1,main,1", true)->changes,
              testing::ElementsAre(show::Difference{show::Change::remove, "route", "amp:2", "from main:2 to silence"}));
}

}  // namespace
}  // namespace corvane::patch_files
