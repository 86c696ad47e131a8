//! `Regions`: buffers that are exported once and then addressed by integers.

use std::sync::Arc;

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyList, PyTuple};

use crate::arguments::{convert_integer, create_value_error, extract_integer, extract_integers};
use crate::memory::{Exports, Segments};

/// Long-lived buffers, registered once. Selections are bounds-checked and keep the buffers alive.
#[pyclass(module = "kvfence", frozen)]
pub(crate) struct Regions(Arc<Exports>);

#[pymethods]
impl Regions {
    #[new]
    fn new(buffers: &Bound<'_, PyAny>) -> PyResult<Self> {
        // An array is a sequence too, and each of its rows would become a region.
        if !buffers.is_instance_of::<PyList>() && !buffers.is_instance_of::<PyTuple>() {
            let actual = buffers.get_type();
            return Err(PyTypeError::new_err(format!("buffers is a {actual}; expected a list or tuple")));
        }
        Ok(Self(Arc::new(Exports::new(&buffers.extract::<Vec<_>>()?)?)))
    }

    /// For each page index in turn, select that page of every region, in region order.
    fn select_pages(
        &self,
        page_indices: &Bound<'_, PyAny>,
        #[pyo3(from_py_with = extract_integer)] page_bytes: i128,
    ) -> PyResult<Segments> {
        let page_bytes: usize = convert_integer("page_bytes", page_bytes)?;
        let region_count = self.0.list_ranges().len();
        let selections =
            extract_integers::<usize>("page_indices", page_indices)?.into_iter().flat_map(|page| {
                (0..region_count).map(move |region| (region, page.saturating_mul(page_bytes), page_bytes))
            });
        Segments::select(&self.0, selections)
    }

    /// Select byte ranges. Without `region_indices`, all are in the first region.
    #[pyo3(signature = (offsets, lengths, region_indices = None, *, repeat_count = 1))]
    fn select_ranges(
        &self,
        offsets: &Bound<'_, PyAny>,
        lengths: &Bound<'_, PyAny>,
        region_indices: Option<&Bound<'_, PyAny>>,
        #[pyo3(from_py_with = extract_integer)] repeat_count: i128,
    ) -> PyResult<Segments> {
        let offsets = extract_integers::<usize>("offsets", offsets)?;
        let lengths = extract_column("lengths", lengths, offsets.len())?;
        let regions = match region_indices {
            Some(indices) => extract_column("region_indices", indices, offsets.len())?,
            None => vec![0; offsets.len()],
        };
        let repeat_count: u32 = convert_integer("repeat_count", repeat_count)?;
        let selections = (0..offsets.len().saturating_mul(repeat_count as usize)).map(|index| {
            let (repetition, row) = (index / offsets.len(), index % offsets.len());
            (regions[row], offsets[row].saturating_add(lengths[row].saturating_mul(repetition)), lengths[row])
        });
        Segments::select(&self.0, selections)
    }

    /// Select byte ranges by absolute address. Each must lie inside one region.
    fn select_addresses(
        &self,
        addresses: &Bound<'_, PyAny>,
        lengths: &Bound<'_, PyAny>,
    ) -> PyResult<Segments> {
        let addresses = extract_integers::<usize>("addresses", addresses)?;
        let lengths = extract_column("lengths", lengths, addresses.len())?;
        let regions = self.0.list_ranges();
        let selections = addresses.into_iter().zip(lengths).map(|(address, length)| {
            let index = regions
                .iter()
                .position(|region| region.contains(&address) && length <= region.end - address)
                .ok_or_else(|| {
                    create_value_error(format!(
                        "no region contains address {address:#x} with length {length}"
                    ))
                })?;
            Ok((index, address - regions[index].start, length))
        });
        Segments::select(&self.0, selections.collect::<PyResult<Vec<_>>>()?.into_iter())
    }
}

fn extract_column(name: &str, object: &Bound<'_, PyAny>, row_count: usize) -> PyResult<Vec<usize>> {
    let values = extract_integers(name, object)?;
    if values.len() != row_count {
        return Err(create_value_error(format!("{name} has {} items; expected {row_count}", values.len())));
    }
    Ok(values)
}
