# One GoogleTest program for each folder of C++ tests. The Python tests are run by the Makefile.
find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

function(add_suite folder)
  list(TRANSFORM ARGN PREPEND corvane_ OUTPUT_VARIABLE library)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  if(sources)
    add_executable(${folder}_test ${sources})
    target_include_directories(${folder}_test PRIVATE .)
    target_compile_definitions(${folder}_test PRIVATE CORVANE_SOURCE_DIR="${PROJECT_SOURCE_DIR}" _GLIBCXX_ASSERTIONS)
    target_link_libraries(${folder}_test PRIVATE ${library} GTest::gmock GTest::gtest_main rapidcheck)
    gtest_discover_tests(${folder}_test TEST_PREFIX ${folder}. DISCOVERY_MODE PRE_TEST)
  endif()
endfunction()

# What a layer's tests use besides the layer itself.
set(alarms_also sim)
set(api_also worlds)
set(native_also worlds)
set(nodes_also evidence)
set(os_also worlds)
set(physics_also scenario)
set(ports_also worlds)
set(recording_also physics)
set(store_also rig)
set(switching_also worlds)
set(worlds_also alarms)
foreach(layer IN LISTS LAYERS)
  add_suite(${layer} ${layer} ${${layer}_also})
endforeach()
target_sources(api_test PRIVATE control/model.cpp)
target_sources(patch_files_test PRIVATE control/model.cpp)
target_sources(nodes_test PRIVATE media/allocations.cpp)
target_sources(control_test PRIVATE media/allocations.cpp)
target_sources(switching_test PRIVATE media/allocations.cpp)

# Whole plants in the simulator, judged by the checker.
add_suite(plant alarms api checker sim)
target_sources(plant_test PRIVATE control/model.cpp)

# A rack's real lanes on a fake clock. See lanes/fake_threads.hpp.
add_suite(lanes native worlds)
target_link_options(lanes_test PRIVATE LINKER:--wrap=clock_gettime,--wrap=ppoll,--wrap=syscall)

# Random plants under random faults. blackbox/test_swarm.py runs it.
file(GLOB swarm_sources CONFIGURE_DEPENDS swarm/*.cpp)
add_executable(swarm ${swarm_sources})
target_include_directories(swarm PRIVATE .)
target_link_libraries(swarm PRIVATE corvane_checker corvane_sim CLI11::CLI11)
set_target_properties(swarm PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Records what the media threads of real nodes call. blackbox/test_turn_work.py preloads it.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64 AND NOT CORVANE_SANITIZER)
  add_library(turn_probe MODULE probe/turn_probe.cpp)
  target_compile_options(turn_probe PRIVATE -U_FORTIFY_SOURCE)
  set_target_properties(turn_probe PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
endif()

# The turns of a wide media engine, for callgrind to count. blackbox/test_turn_work.py runs it.
add_executable(engine_turns probe/engine_turns.cpp)
target_include_directories(engine_turns PRIVATE .)
target_link_libraries(engine_turns PRIVATE corvane_nodes)
set_target_properties(engine_turns PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# The work of each request, for callgrind to count. blackbox/test_request_work.py runs it.
add_executable(request_work probe/request_work.cpp)
target_link_libraries(request_work PRIVATE corvane_api)
set_target_properties(request_work PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Floods a switch's jack. blackbox/test_switch.py runs it.
add_executable(rogue_node probe/rogue_node.cpp)
target_link_libraries(rogue_node PRIVATE corvane_native)
set_target_properties(rogue_node PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# A card that blackbox/test_jack.py plugs into a running JACK server.
add_executable(jack_card probe/jack_card.cpp)
target_link_libraries(jack_card PRIVATE PkgConfig::jack)
set_target_properties(jack_card PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Times sound on a JACK server from outside the device. blackbox/test_jack.py runs it.
add_executable(jack_stopwatch probe/jack_stopwatch.cpp)
target_link_libraries(jack_stopwatch PRIVATE PkgConfig::jack)
set_target_properties(jack_stopwatch PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Makes the host slow to sync. blackbox/test_lockstep.py preloads it.
add_library(slow_sync MODULE probe/slow_sync.cpp)
set_target_properties(slow_sync PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# A bad path between machines, and a crystal for each. blackbox/test_trunks.py uses both.
add_executable(rough_path probe/rough_path.cpp)
target_link_libraries(rough_path PRIVATE corvane_trunk)
add_library(detuned_clock MODULE probe/detuned_clock.cpp)
set_target_properties(rough_path detuned_clock PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
                                                          LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# An ALSA plug-in that models a sound card. blackbox/model_card.py names it to ALSA.
add_library(model_card MODULE probe/model_card.cpp)
target_compile_definitions(model_card PRIVATE PIC)
target_link_libraries(model_card PRIVATE PkgConfig::alsa)
set_target_properties(model_card PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Puts whole programs on a fake clock, to check their deadlines on any host. blackbox/pace.py runs it.
add_executable(fake_clock fake_clock/driver.cpp)
add_library(fake_clock_preload MODULE fake_clock/preload.cpp)
target_compile_options(fake_clock_preload PRIVATE -fno-exceptions) # JACK cancels threads inside its noexcept calls
foreach(target fake_clock fake_clock_preload)
  target_include_directories(${target} PRIVATE .)
  target_compile_options(${target} PRIVATE -fno-sanitize=all -U_FORTIFY_SOURCE)
  target_link_options(${target} PRIVATE -fno-sanitize=all)
  set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
                                             LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
endforeach()

add_subdirectory(models)
add_subdirectory(older_build)

# The fuzz targets. Every build replays their corpus, and the instrumented one also makes the fuzzer.
file(GLOB_RECURSE fuzz_sources CONFIGURE_DEPENDS fuzz/*.cpp)
list(FILTER fuzz_sources EXCLUDE REGEX "(libfuzzer|_test)\\.cpp$")
add_library(fuzz_targets OBJECT ${fuzz_sources})
target_include_directories(fuzz_targets PUBLIC .)
target_compile_definitions(fuzz_targets PRIVATE CORVANE_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_link_libraries(fuzz_targets PUBLIC corvane_api corvane_checker corvane_rig)
add_executable(fuzz_test fuzz/replay_test.cpp)
target_link_libraries(fuzz_test PRIVATE fuzz_targets GTest::gtest_main)
gtest_discover_tests(fuzz_test TEST_PREFIX fuzz. DISCOVERY_MODE PRE_TEST)
if(CORVANE_SANITIZER STREQUAL address)
  add_executable(fuzz fuzz/libfuzzer.cpp)
  target_link_libraries(fuzz PRIVATE fuzz_targets -fsanitize=fuzzer)
  set_target_properties(fuzz PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
endif()

# No small plant that we tried shows this one, so it keeps its seed.
add_test(NAME TheSwarmFound.AClockThatTakesTheLeadContinuesItsOwnCourse COMMAND swarm --all-devices-vote --first 4101977 --seeds 1)

# The leader's own clock is milliseconds from the time that it serves, and every bound was once judged against that clock.
add_test(NAME TheSwarmFound.BoundsAreJudgedAgainstTheTimeThatAFarOffLeaderServes COMMAND swarm --all-devices-vote --first 4003534 --seeds 1)
set_tests_properties(TheSwarmFound.BoundsAreJudgedAgainstTheTimeThatAFarOffLeaderServes PROPERTIES PASS_REGULAR_EXPRESSION " 0 failed.*exceeded 0 of")
add_test(NAME TheSwarmFound.ADeviceWhoseFileHasOtherVotersKeepsItsClockWhenItGetsTheShow
         COMMAND swarm --edits --keys --first 7150274 --seeds 1)
add_test(NAME TheSwarmFound.AWithdrawalNamesAReceiverThatSwitchedAndThenLostShowTime
         COMMAND swarm --armed --first 61500017 --seeds 1)
add_test(NAME TheSwarmFound.CapturedPacketsArePlacedByTheReceiversLifeThatIsJudged COMMAND swarm --first 372360588 --seeds 1)
add_test(NAME TheSwarmFound.AReceiverThatThawsIsNotOwedWhatItsSenderHadNoTimeFor COMMAND swarm --first 900006280 --seeds 1)
add_test(NAME TheSwarmFound.AReceiverThatIsRenumberedAsItStartsDoesNotWait
         COMMAND swarm --unseen-delays --meet blackout --first 92200280 --seeds 1)
add_test(NAME TheSwarmFound.ANewLeaderIsNotReplacedForNoiseThatHasEnded
         COMMAND swarm --stock --voters --sick-leaders --first 77400013 --seeds 1)
add_test(NAME TheSwarmFound.AGrandmasterSucceedsASwitchWhoseOwnTimeIsAGuess
         COMMAND swarm --stock --voters --sick-leaders --first 77400014 --seeds 1)
add_test(NAME TheSwarmFound.AGrandmasterThatDropsAGuessListensBrieflyToSwitchesOfOurs
         COMMAND swarm --stock --voters --sick-leaders --first 77400073 --seeds 1)
add_test(NAME TheSwarmFound.TheBestGrandmasterTakesOverBeforeThePlantLocksAndNotJustAfter
         COMMAND swarm --stock --first 55200015 --seeds 1)
add_test(NAME TheSwarmFound.AThirdHandoverInTwoSecondsCostsNoLock
         COMMAND swarm --stock --voters --sick-leaders --first 77120008 --seeds 1)
add_test(NAME TheSwarmFound.APacketThatComesFirstAtAThawDoesNotHideTheWait
         COMMAND swarm --stock --voters --sick-leaders --first 99210107 --seeds 1)
add_test(NAME TheSwarmFound.AVoterThatWasAQuorumByItselfDoesNotDeposeAGrandmaster
         COMMAND swarm --voters --first 99310049 --seeds 1)
add_test(NAME TheSwarmFound.AStockElectionsHandBackIsJudgedAsAHandover
         COMMAND swarm --stock --voters --sick-leaders --first 31420369 --seeds 1)
add_test(NAME TheSwarmFound.ABackupMayBeSelectedBeforeSkippedPacketsAreFilledIn
         COMMAND swarm --backups --own-latencies --keys --first 4420022 --seeds 1)
add_test(NAME TheSwarm.ChangesTheLatenciesOfDevices COMMAND swarm --own-latencies --edits --latency --first 4410000 --seeds 4)
add_test(NAME TheSwarmFound.ALegThatComesInTheOthersBurstIsPlayed COMMAND swarm --edits --first 88600047 --seeds 1)
add_test(NAME TheSwarmFound.NodesWhoseEstimatesTurnPoorTogetherStayTogether
         COMMAND swarm --harsh --first 66100028 --seeds 1)
add_test(NAME TheSwarmFound.ANodeThatLeavesAGoodEstimateOfAnotherTimeSlewsAtFullSpeed
         COMMAND swarm --edits --first 71 --seeds 1)
add_test(NAME TheSwarmFound.ANodeFollowsItsNeighbourOntoABetterCourseThatWasIssuedEarlier
         COMMAND swarm --stock --voters --sick-leaders --first 77400118 --seeds 1)
add_test(NAME TheSwarmFound.NodesWhoseEstimatesTurnGoodLeaveACautiousSlewTogether
         COMMAND swarm --stock --voters --sick-leaders --first 77400273 --seeds 1)
add_test(NAME TheSwarmFound.ABadStampDoesNotAgreeWithTwoExchangesThatCameTogether
         COMMAND swarm --stock --voters --sick-leaders --first 77400157 --seeds 1)
add_test(NAME TheSwarmFound.TwoTimesMeetPromptlyAfterBadStamps COMMAND swarm --harsh --first 102130011 --seeds 1)
add_test(NAME TheSwarmFound.ARouteThatASceneBeginsReportsItsWaitAtOnce COMMAND swarm --first 5301772 --seeds 1)
add_test(NAME TheSwarmFound.ABoxThatIsAddedAgainUnderAnUnforeseenUidHasItsRoutesRecorded
         COMMAND swarm --edits --keys --first 81120223 --seeds 1)
add_test(NAME TheSwarmFound.AnOldStoreDoesNotGiveUpAnApplyThatTheDevicesKnowAsAcknowledged
         COMMAND swarm --edits --stores --names --copies --first 310000065 --seeds 1)
add_test(NAME TheSwarmFound.ARouteThatIsFrozenBeforeItsFirstPacketReportsItsSilenceAtTheThaw
         COMMAND swarm --edits --stores --names --latency --keys --first 51100149 --seeds 1)
add_test(NAME TheSwarmFound.ARequestEndsThoughAnEarlierTryListsMoreReceivers
         COMMAND swarm --edits --stores --splits --armed --first 132 --seeds 1)
add_test(NAME TheSwarmFound.ATableTakesTheTryThatWasReadByItsOwnVersion
         COMMAND swarm --edits --stores --names --copies --splits --first 6400670 --seeds 1)
add_test(NAME TheSwarmFound.AFileWithAnotherVenueMeansTheSameStreams
         COMMAND swarm --edits --stores --forks --first 41100168 --seeds 1)
add_test(NAME TheSwarmFound.AResetEndsAScenesSharesBeforeTheTablesHaveIt
         COMMAND swarm --edits --stores --forks --first 41100001 --seeds 1)
add_test(NAME TheSwarmFound.AnEndedApplyUndoesNoLaterChangeOnALostDisk
         COMMAND swarm --edits --stores --names --copies --splits --first 8100190 --seeds 1)
add_test(NAME TheSwarmFound.EditsThatNoLeaderCouldDateMayFollowACue
         COMMAND swarm --copies --armed --first 88200084 --seeds 1)
add_test(NAME TheSwarmFound.SparesTakeThePlacesOfMostKeepers
         COMMAND swarm --edits --stores --splits --armed --first 154 --seeds 1)
add_test(NAME TheSwarmFound.ARemovalEndsOnceItsDeadBoxIsSaidToBeOff
         COMMAND swarm --edits --stores --names --latency --keys --first 7710125 --seeds 1)
add_test(NAME TheSwarmFound.AChangeThatTimeHasLeftFarAheadCanBeWithdrawn
         COMMAND swarm --copies --armed --first 7710037 --seeds 1)
add_test(NAME TheSwarmFound.NeitherEditsNorAResetCrossFromOneSideOfAForkToTheOther
         COMMAND swarm --edits --stores --forks --first 8300065 --seeds 1)
add_test(NAME TheSwarmFound.ABoxWithANewUidWaitsForTimeAgain
         COMMAND swarm --edits --stores --names --copies --splits --first 8100511 --seeds 1)
add_test(NAME TheSwarmFound.AKeepEndsThoughAReceiverThatItRemovedIsAddedAgain
         COMMAND swarm --edits --stores --forks --first 8300427 --seeds 1)
add_test(NAME TheSwarmFound.AnApplyThatPutsADeadKeeperBackNeedsSwitchedOff
         COMMAND swarm --edits --stores --names --copies --splits --first 8200147 --seeds 1)
add_test(NAME TheSwarmFound.NoTableTakesATryFromAStoreThatHasNotLed
         COMMAND swarm --edits --stores --forks --first 8300499 --seeds 1)
add_test(NAME TheSwarmFound.AKeepOvertakesAnApplyThatTheForkKeepsFromCommitting
         COMMAND swarm --edits --stores --forks --first 8600099 --seeds 1)
add_test(NAME TheSwarmFound.AnArmedDelayMayFindItsOutputsSilent COMMAND swarm --ranges --armed --first 102 --seeds 2)
add_test(NAME TheSwarmFound.NoRestoredTableBringsBackARouteThatAnApplyReplaced
         COMMAND swarm --edits --stores --names --copies --splits --first 8400476 --seeds 1)
add_test(NAME TheSwarmFound.ABoxTakesATryFromBeforeItsLeaderRestarted
         COMMAND swarm --edits --stores --names --copies --splits --first 8400493 --seeds 1)
add_test(NAME TheSwarmFound.ARouteOfAnotherShowEndsAsItsBoxLeavesThatShow
         COMMAND swarm --edits --stores --names --copies --splits --first 8400576 --seeds 1)
add_test(NAME TheSwarmFound.AVersionWaitsBehindAnInheritedScene
         COMMAND swarm --edits --stores --forks --first 8600164 --seeds 1)
add_test(NAME TheSwarmFound.ARetryLeavesOutAReceiverWhoseTableWentBack COMMAND swarm --first 4400036 --seeds 1)
add_test(NAME TheSwarmFound.AnApplyCannotWaitForARouteThatTheStoreHasLost
         COMMAND swarm --edits --keys --first 8800188 --seeds 1)
add_test(NAME TheSwarmFound.AVersionCutsNoStreamOutOfASceneThatIsSavedJustBeforeIt
         COMMAND swarm --edits --stores --names --copies --splits --first 8700748 --seeds 1)
add_test(NAME TheSwarmFound.AnApplyReplacesTheEarlierPatchesOfATableThatWentBack
         COMMAND swarm --edits --stores --names --copies --splits --first 9300115 --seeds 1)
add_test(NAME TheSwarmFound.ARackThatStartsInTheMiddleOfASwapBeginsWithTheNewRoute
         COMMAND swarm --edits --keys --first 8800058 --seeds 1)
add_test(NAME TheSwarmFound.AnApplyThatChangesAStreamWaitsForTheScenesThatANewLeaderHasInherited
         COMMAND swarm --edits --keys --first 9100233 --seeds 1)
add_test(NAME TheSwarmFound.AnApplyThatReusesANameWaitsForAnEarlierOnesRemoval
         COMMAND swarm --edits --stores --names --copies --splits --first 8700498 --seeds 1)
add_test(NAME TheSwarmFound.TwoStreamsWithOneGroupAndSimilarSsrcsAreToldApart
         COMMAND swarm --edits --stores --names --copies --splits --first 8200283 --seeds 1)
add_test(NAME TheSwarmFound.AnArmedSwapMayFindItsRouteTooWide
         COMMAND swarm --harsh --copies --outputs --first 5143 --seeds 1)
add_test(NAME TheSwarmFound.ANodeThatIsAddedAgainUnderANewNameHasNoBox
         COMMAND swarm --restores --edits --names --latency --own-latencies --keys --first 4009 --seeds 1)
add_test(NAME TheSwarmFound.ALeaderWinsBackAReceiverFromARivalThatHasStoodBy
         COMMAND swarm --edits --two-stores --first 41700020 --seeds 1)
add_test(NAME TheSwarmFound.AnApplyThatReusesANameWaitsForATableThatIsBehind
         COMMAND swarm --edits --keys --first 330000951 --seeds 1)
add_test(NAME TheSwarmFound.ACueMaySoundThoughOnlyItsSpareRecordsThatItFired
         COMMAND swarm --edits --keys --first 330000755 --seeds 1)
add_test(NAME TheSwarmFound.ASwapMayWaitAgainOnceBothCopiesAreLost
         COMMAND swarm --edits --ranges --backups --armed --outputs --first 41600082 --seeds 1)
add_test(NAME TheSwarmFound.ARackThatStartsInTheMiddleOfASwapJoinsTheOldStreamToo
         COMMAND swarm --harsh --edits --keys --armed --first 320001236 --seeds 1)
add_test(NAME TheSwarmFound.ARetryWaitsForARemovedRack COMMAND swarm --edits --keys --first 330002383 --seeds 1)
add_test(NAME TheSwarmFound.AForcedApplyThatNoBoxHasMakesNoFork
         COMMAND swarm --edits --latency --own-latencies --first 4410011 --seeds 1)
add_test(NAME TheSwarmFound.AWaitAmongRefusedPacketsIsAGap
         COMMAND swarm --edits --stores --copies --armed --first 61240097 --seeds 1)
add_test(NAME TheSwarmFound.ARouteThatIsSoonToBeRemovedStaysJoined
         COMMAND swarm --edits --latency --own-latencies --first 4410034 --seeds 1)
add_test(NAME TheSwarmFound.TheWitnessReadsAStreamsSourceAddress
         COMMAND swarm --edits --stores --names --copies --splits --first 8700661 --seeds 1)
add_test(NAME TheSwarmFound.ARenamedSwitchThatAResetDroppedKeepsItsCables
         COMMAND swarm --edits --stores --forks --first 8000057 --seeds 1)
add_test(NAME TheSwarmFound.ReplayedChallengesDoNotMultiply COMMAND swarm --first 9000125 --seeds 1)
add_test(NAME TheSwarmFound.AForcedChangeOfLatencyComesInTime COMMAND swarm --mixed --first 580000806 --seeds 1)
add_test(NAME TheSwarmFound.AForcedApplyKeepsNoRouteWaiting COMMAND swarm --mixed --first 580000866 --seeds 1)
add_test(NAME TheSwarmFound.AKeepJoinsTheTwoVersionsThatAResetAndItsRetryMade
         COMMAND swarm --edits --stores --names --copies --forks --armed --sick-leaders --outputs --mutes-ahead --first 781000888 --seeds 1)
add_test(NAME TheSwarmFound.AnEmptiedStoreAsksBeforeItFetchesAVersionThatUndoesItsScenes
         COMMAND swarm --edits --stores --splits --copies --forks --ranges --keys --armed --asymmetry --sick-leaders --outputs --feeds --first 800000055 --seeds 1)
add_test(NAME TheSwarmFound.ALatencyRisesAndFallsAgainOnOneStamp
         COMMAND swarm --edits --copies --ranges --backups --latency --keys --asymmetry --sick-leaders --feeds --first 800000058 --seeds 1)
add_test(NAME TheSwarmFound.ASenderRenumbersWhileItSendsAPictureAndThenRestarts
         COMMAND swarm --ranges --armed --outputs --restores --first 790001530 --seeds 1)
