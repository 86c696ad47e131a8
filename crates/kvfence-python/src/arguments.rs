//! Conversion of integer and timeout arguments. A value out of range is a `ValueError`.

use std::any::type_name;
use std::fmt::Display;
use std::time::Duration;

use kvfence_client::bindings::MAX_TIMEOUT;
use pyo3::buffer::{Element, PyUntypedBuffer};
use pyo3::exceptions::{PyNotImplementedError, PyOverflowError, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyByteArray, PyBytes, PyList, PyMemoryView, PySequence, PyString};

use crate::finalization::{call_function, extract_guarded, guard_thread, import_module};

pub(crate) fn create_value_error(error: impl Display) -> PyErr {
    PyValueError::new_err(error.to_string())
}

pub(crate) fn convert_timeout(name: &str, seconds: f64) -> PyResult<Duration> {
    Duration::try_from_secs_f64(seconds).ok().filter(|timeout| *timeout <= MAX_TIMEOUT).ok_or_else(|| {
        create_value_error(format!("{name} is {seconds}; expected 0 to {} seconds", MAX_TIMEOUT.as_secs()))
    })
}

/// Reads a number. One beyond the range of `T` becomes the nearer of `limits`, which every later check refuses.
fn extract_saturating<'a, 'py, T: FromPyObject<'a, 'py>>(
    object: &'a Bound<'py, PyAny>,
    limits: (T, T),
) -> PyResult<T> {
    match extract_guarded(object) {
        Err(error) if error.is_instance_of::<PyOverflowError>(object.py()) => {
            let integer = call_function(&import_module(object.py(), "operator")?.getattr("index")?, object)?;
            Ok(if integer.lt(0)? { limits.0 } else { limits.1 })
        }
        result => result,
    }
}

/// Reads an argument for [`convert_integer`], which knows its name.
pub(crate) fn extract_integer(object: &Bound<'_, PyAny>) -> PyResult<i128> {
    extract_saturating(object, (i128::MIN, i128::MAX))
}

pub(crate) fn extract_optional_integer(object: &Bound<'_, PyAny>) -> PyResult<Option<i128>> {
    (!object.is_none()).then(|| extract_integer(object)).transpose()
}

/// Reads an argument for [`convert_timeout`].
pub(crate) fn extract_seconds(object: &Bound<'_, PyAny>) -> PyResult<f64> {
    extract_saturating(object, (f64::NEG_INFINITY, f64::INFINITY))
}

pub(crate) fn extract_optional_seconds(object: &Bound<'_, PyAny>) -> PyResult<Option<f64>> {
    (!object.is_none()).then(|| extract_seconds(object)).transpose()
}

/// Converts a signed argument, so that a negative one is a `ValueError` and not an `OverflowError`.
pub(crate) fn convert_integer<T: TryFrom<i128>>(name: &str, value: i128) -> PyResult<T> {
    T::try_from(value).map_err(|_| {
        let value = match value {
            i128::MIN | i128::MAX => "a value of at least 127 bits".to_owned(),
            _ => format!("the value {value}"),
        };
        create_value_error(format!("{name} has {value}, which is outside {}", type_name::<T>()))
    })
}

/// Reads a sequence of `int` or a one-dimensional integer array.
pub(crate) fn extract_integers<T: TryFrom<i128>>(name: &str, object: &Bound<'_, PyAny>) -> PyResult<Vec<T>> {
    guard_thread();
    if let Ok(list) = object.cast::<PyList>() {
        return convert_list(name, list);
    }
    let create_type_error = || {
        let actual = object.get_type();
        PyTypeError::new_err(format!("{name} is a {actual}; expected a sequence of int or an integer array"))
    };
    // The width of the integers in raw bytes is unknown.
    if object.is_instance_of::<PyBytes>()
        || object.is_instance_of::<PyByteArray>()
        || object.is_instance_of::<PyString>()
    {
        return Err(create_type_error());
    }
    let is_array = PyMemoryView::from(object).is_ok();
    if let Ok(buffer) = PyUntypedBuffer::get(object) {
        if buffer.dimensions() != 1 {
            return Err(create_value_error(format!(
                "{name} has {} dimensions; expected 1",
                buffer.dimensions()
            )));
        }
        let converted = convert_array::<u32, T>(object.py(), name, &buffer)
            .or_else(|| convert_array::<i64, T>(object.py(), name, &buffer))
            .or_else(|| convert_array::<i32, T>(object.py(), name, &buffer))
            .or_else(|| convert_array::<u64, T>(object.py(), name, &buffer));
        if let Some(values) = converted {
            return values;
        }
    }
    // Tensors, and arrays of other item types. From here on, the object's methods may be Python code.
    let py = object.py();
    if object.hasattr("tolist")? {
        let caller = call_function(
            &import_module(py, "operator")?.getattr("methodcaller")?,
            &PyString::new(py, "tolist"),
        )?;
        let items = match call_function(&caller, object) {
            Err(error)
                if error.is_instance_of::<PyNotImplementedError>(py)
                    && object.is_instance_of::<PyMemoryView>() =>
            {
                unpack_items(object).map_err(|_| create_type_error())?.into_any()
            }
            items => items?,
        };
        return convert_list(name, items.cast().map_err(|_| create_type_error())?);
    }
    // A ctypes array is not registered as a sequence.
    if !is_array
        && !call_function(&py.get_type::<PySequence>().getattr("__instancecheck__")?, object)?.is_truthy()?
    {
        return Err(create_type_error());
    }
    convert_list(name, call_function(&py.get_type::<PyList>(), object)?.cast()?)
}

/// Replaces the `tolist` of a memoryview, which refuses a format with a byte order, such as that of a ctypes array.
fn unpack_items<'py>(view: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyList>> {
    let arguments = (view.getattr("format")?, view.call_method0("tobytes")?);
    let tuples = import_module(view.py(), "struct")?.call_method1("iter_unpack", arguments)?;
    let items = tuples.try_iter()?.map(|tuple| Ok(tuple?.extract::<(Bound<'py, PyAny>,)>()?.0));
    PyList::new(view.py(), items.collect::<PyResult<Vec<_>>>()?)
}

fn convert_list<T: TryFrom<i128>>(name: &str, list: &Bound<'_, PyList>) -> PyResult<Vec<T>> {
    let mut values = Vec::with_capacity(list.len());
    for item in list {
        // The stable ABI has a fast conversion only for 64 bits.
        let value = item.extract::<i64>().map(i128::from).or_else(|_| extract_integer(&item))?;
        values.push(convert_integer(name, value)?);
    }
    Ok(values)
}

/// Returns `None` unless `buffer` holds items of type `Item` in native byte order.
fn convert_array<Item: Element + Into<i128>, T: TryFrom<i128>>(
    py: Python<'_>,
    name: &str,
    buffer: &PyUntypedBuffer,
) -> Option<PyResult<Vec<T>>> {
    let has_byte_order_prefix = buffer.format().count_bytes() > 1;
    let items = buffer.as_typed::<Item>().ok().filter(|_| !has_byte_order_prefix)?.to_vec(py).ok()?;
    Some(items.into_iter().map(|item| convert_integer(name, item.into())).collect())
}
